#include "workload/record.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <xxhash.h>

#include <array>

#include "workload/system.h"

namespace tidemark::workload {

StreamWriter::StreamWriter(std::string path, WriteId first)
    : path_(std::move(path)),
      file_(path_, std::ios::binary),
      checksum_(XXH3_createState(), XXH3_freeState),
      oldest_open_(first) {
  XXH3_64bits_reset(checksum_.get());
}

WriteId StreamWriter::add(const Write& write) {
  const WriteId id = next_id();
  open_.push_back({write});
  return id;
}

void StreamWriter::settle(WriteId id, Nanos acknowledged) {
  Open& entry = open_[index_in_stream(id) - index_in_stream(oldest_open_)];
  entry.write.acknowledged = acknowledged;
  entry.settled = true;
  while (!open_.empty() && open_.front().settled) store_oldest();
}

void StreamWriter::store_oldest() {
  const Write& write = open_.front().write;
  file_.write(reinterpret_cast<const char*>(&write), sizeof write);
  XXH3_64bits_update(checksum_.get(), &write, sizeof write);
  open_.pop_front();
  oldest_open_ = oldest_open_ + 1;
}

Result<StreamSummary> StreamWriter::finish() {
  while (!open_.empty()) store_oldest();
  file_.close();
  if (!file_) return fail("cannot write {}; is its disk full?", path_);
  return StreamSummary{index_in_stream(oldest_open_), XXH3_64bits_digest(checksum_.get())};
}

Result<Record> Record::open(const std::string& folder) {
  auto manifests = read_manifests(folder);
  TRY(manifests);
  Record record;
  record.manifests_ = std::move(*manifests);
  Manifest wanted;
  for (std::size_t i = 0; i < record.manifests_.size(); ++i) {
    const Manifest& manifest = record.manifests_[i];
    if (manifest.run != wanted.run || manifest.part != wanted.part) {
      return fail("the record lacks {}; copy in the files of every part", wanted.path(folder));
    }
    for (std::size_t number = 0; number < manifest.streams.size(); ++number) {
      TRY(record.map_stream(folder, i, number));
    }
    if (++wanted.part == manifest.parts) wanted = {.run = wanted.run + 1};
  }
  if (wanted.part != 0 || access(wanted.stream_path(folder, 0).c_str(), F_OK) == 0) {
    return fail("the record lacks {}: that part was not copied in, or did not end cleanly",
                wanted.path(folder));
  }

  bool sound = true;
  record.for_each([&](WriteId, const Write& write) {
    sound = sound && write.volume < record.volumes().size() &&
            write.kind <= WriteKind::kWriteZeroes && write.submitted <= write.acknowledged &&
            (write.depends_on == WriteId::kNone || record.contains(write.depends_on));
  });
  if (!sound) return fail("the parts of the record in {} do not belong together", folder);
  return record;
}

Status Record::map_stream(const std::string& folder, std::size_t manifest, std::size_t number) {
  const Manifest& owner = manifests_[manifest];
  const StreamSummary& summary = owner.streams[number];
  if (summary.writes == 0) return {};
  const std::string path = owner.stream_path(folder, number);
  const os::Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file.get() < 0) return os::cannot("read", path);
  const auto length = static_cast<std::size_t>(lseek(file.get(), 0, SEEK_END));
  if (length / sizeof(Write) != summary.writes) return fail("{} has the wrong length", path);
  void* start = mmap(nullptr, length, PROT_READ, MAP_SHARED, file.get(), 0);
  if (start == MAP_FAILED) return os::cannot("map", path);
  const std::shared_ptr<void> mapping(start, [length](void* at) { munmap(at, length); });
  if (XXH3_64bits(start, length) != summary.xxh3) return fail("{} fails its checksum", path);

  const WriteId first = first_write_id(owner.run, owner.part, number);
  stream_by_key_[stream_key(first)] = static_cast<int>(streams_.size());
  streams_.push_back(
      {manifest, first, size_, {static_cast<const Write*>(start), summary.writes}, mapping});
  size_ += summary.writes;
  fingerprint_ ^= summary.xxh3;
  return {};
}

bool Record::contains(WriteId id) const {
  return stream_key(id) < stream_by_key_.size() && stream_by_key_[stream_key(id)] >= 0 &&
         index_in_stream(id) < stream(id).writes.size();
}

std::string Record::describe(WriteId id) const {
  static constexpr std::array kNames{"log write", "page write", "beacon write", "trim",
                                     "write-zeroes"};
  const Write& write = (*this)[id];
  const std::string answer =
      write.answered() ? fmt::format("acknowledged at {:.6f} s", to_seconds(write.acknowledged))
                       : "never acknowledged";
  return fmt::format("{} {:x} ({}, {} bytes at {}, submitted at {:.6f} s, {})",
                     kNames[static_cast<std::size_t>(write.kind)], static_cast<std::uint64_t>(id),
                     volumes()[write.volume], write.sectors() * kSector, write.sector * kSector,
                     to_seconds(write.submitted), answer);
}

}  // namespace tidemark::workload
