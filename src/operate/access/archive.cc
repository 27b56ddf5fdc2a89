#include "access/archive.h"

#include <xxhash.h>

#include <cerrno>

#include "env/whole_file.h"

namespace tidemark::access {
namespace {

constexpr std::uint32_t kFormat = 1;
constexpr std::uint64_t kMostFileBytes = 64 * kMiB;
constexpr std::size_t kChecksumBytes = 16;
constexpr Nanos kRetryPause = 10s;

Bytes checksum_of(ByteView content) {
  return fmt::format("{:016x}", XXH3_64bits(content.data(), content.size()));
}

Status write_file(env::Disk& disk, const std::string& path, proto::Stored stored) {
  if (stored.entries().empty() && stored.decrees().empty()) return disk.remove(path);
  stored.set_format(kFormat);
  const Bytes content = stored.SerializeAsString();
  return env::replace_file(disk, path, checksum_of(content) + content);
}

}  // namespace

Archive::Archive(env::Env env, const std::string& data_dir, Decrees& decrees, OrderLog& log)
    : env_(env),
      decrees_path_(data_dir + "/decrees"),
      log_folder_(data_dir + "/orders"),
      decrees_(decrees),
      log_(log),
      retry_(env.loop.timer([this] { store(); })),
      worker_(env.loop.worker("access", env::Priority::kBackground)) {
  const proto::Stored stored = read(decrees_path_);
  for (const proto::Decree& decree : stored.decrees()) {
    if (const auto taken = decrees_.take(env_.network, decree); !taken) {
      env_.log.warn("{}: an order about {:?} no longer holds: {}", decrees_path_, decree.name(),
                    taken.error().message);
    }
  }
  stored_hash_ = decrees_.hash();
  for (const std::string& name : env_.disk.list(log_folder_).value_or(std::vector<std::string>{})) {
    if (name.find_first_not_of("0123456789") != std::string::npos) continue;
    proto::Stored day = read(log_folder_ + "/" + name);
    for (proto::Entry& entry : *day.mutable_entries()) log_.take(std::move(entry));
  }
  unstored_days_ = log_.take_changed_days();
  std::erase_if(unstored_days_, [this](std::int64_t day) { return log_.days().contains(day); });
}

proto::Stored Archive::read(const std::string& path) {
  const auto file = env::read_file(env_.disk, path, kMostFileBytes);
  if (!file && file.error().code == ENOENT) return {};
  proto::Stored stored;
  if (file && file->size() >= kChecksumBytes) {
    const Bytes content = file->substr(kChecksumBytes);
    if (file->starts_with(checksum_of(content)) && stored.ParseFromString(content)) return stored;
  }
  env_.log.warn("{} is passed over, and will come again from other nodes: {}", path,
                file ? "it is damaged" : file.error().message);
  return {};
}

void Archive::store(Callback<Status> done) {
  if (done) waiting_.push_back(std::move(done));
  is_due_ = true;
  if (!is_writing_) write();
}

void Archive::write() {
  is_due_ = false;
  is_writing_ = true;
  std::optional<proto::Stored> decrees;
  if (decrees_.hash() != stored_hash_) {
    decrees.emplace();
    for (const auto& [name, decree] : decrees_.all()) *decrees->add_decrees() = decree;
  }
  unstored_days_.merge(log_.take_changed_days());
  std::map<std::int64_t, proto::Stored> days;
  for (const std::int64_t number : std::exchange(unstored_days_, {})) {
    proto::Stored& day = days[number];
    if (!log_.days().contains(number)) continue;
    for (const auto& [id, entry] : log_.days().at(number).entries) *day.add_entries() = entry;
  }
  struct Written {
    Status decrees;
    std::set<std::int64_t> failed_days;
  };
  worker_->compute(
      [&disk = env_.disk, path = decrees_path_, folder = log_folder_, decrees = std::move(decrees),
       days = std::move(days)] {
        Written written{decrees ? write_file(disk, path, *decrees) : Status{}};
        for (const auto& [number, day] : days) {
          if (!write_file(disk, fmt::format("{}/{}", folder, number), day)) {
            written.failed_days.insert(number);
          }
        }
        return written;
      },
      [this, hash = decrees_.hash(),
       waiting = std::exchange(waiting_, {})](Written written) mutable {
        if (written.decrees) stored_hash_ = hash;
        if (!written.decrees || !written.failed_days.empty()) retry_->set(kRetryPause);
        unstored_days_.merge(written.failed_days);
        for (auto& done : waiting) done(written.decrees);
        is_writing_ = false;
        if (is_due_) write();
      });
}

}  // namespace tidemark::access
