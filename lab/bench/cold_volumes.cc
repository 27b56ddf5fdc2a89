#include "bench/cold_volumes.h"

#include <fcntl.h>

#include <algorithm>
#include <future>
#include <numeric>
#include <random>

#include "bench/kernel_counters.h"
#include "config/load.h"
#include "lab/disks.h"

namespace tidemark::bench {
namespace {

namespace fs = std::filesystem;

constexpr off_t kPieceBytes = 4 * kKiB;
constexpr Nanos kEvictionPeriod = 200ms;

// Blocks that are reserved one by one, in a random order, do not join into larger extents.
Status fragment(const fs::path& path, std::uint64_t bytes) {
  std::error_code ignored;
  create_directories(path.parent_path(), ignored);
  const os::Descriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_open()) return os::cannot("create", path.string());
  std::vector<off_t> pieces(bytes / kPieceBytes);
  std::iota(pieces.begin(), pieces.end(), 0);
  std::ranges::shuffle(pieces, std::mt19937_64(bytes));
  for (const off_t piece : pieces) {
    const int error = ::posix_fallocate(file.get(), piece * kPieceBytes, kPieceBytes);
    if (error != 0) return os::cannot("reserve space for", path.string(), error);
  }
  const Bytes zeroes(pieces.size() * kPieceBytes, '\0');
  if (::write(file.get(), zeroes.data(), zeroes.size()) != std::ssize(zeroes) ||
      ::fsync(file.get()) != 0) {
    return os::cannot("fill", path.string());
  }
  return {};
}

Status set_read_time(const lab::Layout& layout, Nanos time) {
  for (const lab::Member& member : layout.active()) {
    if (member.is_node()) TRY(lab::set_read_delay(layout, member, time));
  }
  return {};
}

}  // namespace

// Files come and go meanwhile, so errors mean nothing.
void evict_below(const lab::Path& top, int folders) {
  std::error_code error;
  for (fs::recursive_directory_iterator entry(top, error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry.depth() < folders) continue;
    const os::Descriptor file(::open(entry->path().c_str(), O_RDONLY | O_CLOEXEC));
    if (file.is_open()) ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
}

// Not the journal and the superblock, which are not large.
void evict_volumes(const lab::Layout& layout, const lab::Member& node) {
  evict_below(layout.data_of(node) / "shards", 2);
}

Status fragment_volumes(const lab::Layout& layout, std::uint64_t bytes) {
  const auto config = config::load_config(layout.config_file());
  TRY(config);
  std::vector<std::future<Status>> hosts;
  for (const auto& [name, shard] : config->shards) {
    const fs::path folder = layout.data_folder() / shard.home.at(name_of(lab::Site::kEast)) /
                            "shards" / name / "volumes";
    hosts.push_back(std::async(std::launch::async, [=, volumes = shard.volumes]() -> Status {
      for (const auto& volume : volumes)
        TRY(fragment(folder / volume.name, std::min(bytes, volume.size)));
      return {};
    }));
  }
  for (auto& host : hosts) TRY(host.get());
  return {};
}

Result<std::unique_ptr<ColdDisks>> ColdDisks::start(const lab::Layout& layout, Nanos read_time) {
  TRY(set_read_time(layout, read_time));
  return std::make_unique<ColdDisks>(layout);
}

ColdDisks::ColdDisks(lab::Layout layout)
    : layout_(std::move(layout)), evictor_([this](const std::stop_token& stop) {
        for (; !stop.stop_requested(); std::this_thread::sleep_for(kEvictionPeriod)) {
          for (const lab::Member& member : layout_.active()) {
            if (member.is_node()) evict_volumes(layout_, member);
          }
        }
      }) {}

ColdDisks::~ColdDisks() { std::ignore = set_read_time(layout_, 0ns); }

DiskReads disk_reads(const lab::Layout& layout, lab::Site site) {
  DiskReads reads;
  for (const lab::Member& node : layout.nodes_of(site)) {
    const auto device = device_counters(layout.data_of(node));
    if (!device || !device->is_loop) continue;
    reads.requests += device->reads;
    reads.bytes += device->read_bytes;
  }
  return reads;
}

}  // namespace tidemark::bench
