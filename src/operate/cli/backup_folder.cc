#include "cli/backup_folder.h"

#include <fmt/ranges.h>
#include <libnbd.h>

#include <array>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <ranges>

#include "config/load.h"
#include "devices/child.h"

namespace tidemark::cli {
namespace {

namespace fs = std::filesystem;
using Connection = std::unique_ptr<nbd_handle, decltype(&nbd_close)>;

constexpr std::uint64_t kMostMappedBytes = 1 * kGiB;                        // In one question.
constexpr std::string_view kHasChecksums = "# This backup has checksums.";  // In its config.

fs::path file_of(const fs::path& folder, const std::string& volume) {
  return folder / (volume + ".qcow2");
}

class Qcow2Reader final : public restore::BackupReader {
 public:
  static Result<std::unique_ptr<BackupReader>> open(std::string file, std::uint64_t size) {
    std::array<std::string, 3> words{"qemu-nbd", "--read-only", "--format=qcow2"};
    std::array<char*, 5> line{words[0].data(), words[1].data(), words[2].data(), file.data()};
    Connection server(nbd_create(), nbd_close);
    if (!server || nbd_add_meta_context(server.get(), LIBNBD_CONTEXT_BASE_ALLOCATION) != 0 ||
        nbd_connect_systemd_socket_activation(server.get(), line.data()) != 0) {
      return fail("qemu-nbd cannot open {}: {}", file, nbd_get_error());
    }
    return std::make_unique<Qcow2Reader>(std::move(server), std::move(file), size);
  }

  Qcow2Reader(Connection server, std::string file, std::uint64_t size)
      : server_(std::move(server)), file_(std::move(file)), size_(size) {}
  ~Qcow2Reader() override { nbd_shutdown(server_.get(), 0); }

  Result<Run> read_from(std::uint64_t offset) override {
    if (stretches_.empty()) TRY(map_from(offset));
    Stretch& stretch = stretches_.front();
    Run run{stretch.is_zero ? stretch.length : std::min(stretch.length, restore::kMostWriteBytes)};
    if (!stretch.is_zero) {
      run.data.resize(run.length);
      if (nbd_pread(server_.get(), run.data.data(), run.length, offset, 0) != 0)
        return unreadable();
    }
    stretch.length -= run.length;
    if (stretch.length == 0) stretches_.pop_front();
    return run;
  }

 private:
  struct Stretch {
    std::uint64_t length = 0;
    bool is_zero = false;
  };

  std::unexpected<Error> unreadable() const {
    return fail("cannot read {}: {}", file_, nbd_get_error());
  }

  Status map_from(std::uint64_t offset) {
    auto take = [](void* self, const char*, std::uint64_t, std::uint32_t* entries,
                   std::size_t count, int*) {
      for (std::size_t at = 0; at < count; at += 2) {
        static_cast<Qcow2Reader*>(self)->stretches_.push_back(
            {entries[at], (entries[at + 1] & LIBNBD_STATE_ZERO) != 0});
      }
      return 0;
    };
    const std::uint64_t length = std::min(size_ - offset, kMostMappedBytes);
    if (nbd_block_status(server_.get(), length, offset, {take, this}, 0) != 0) return unreadable();
    return {};
  }

  Connection server_;
  std::string file_;
  std::uint64_t size_;
  std::deque<Stretch> stretches_;  // From the next offset on.
};

Result<nlohmann::json> ask_qemu(const std::string& verb, const fs::path& file) {
  std::vector<std::string> words{"qemu-img", verb, "-f", "qcow2", "--output=json", file};
  if (verb == "info") words.emplace_back("--backing-chain");
  const auto output = devices::Child::output_of(words);
  if (!output) return fail("{} or a file that it rests on cannot be opened", file.string());
  auto list = nlohmann::json::parse(*output, nullptr, false);
  if (!list.is_array() || list.empty()) return fail("qemu-img cannot list {}", file.string());
  return list;
}

// The list has a line of `cksum` for each file of its folder.
Status check_against(const fs::path& list, const fs::path& file) {
  const auto output = devices::Child::output_of({"cksum", "--", file});
  TRY(output);
  const std::string wanted =
      output->substr(0, output->find(' ', output->find(' ') + 1) + 1) + file.filename().string();
  std::ifstream lines(list);
  for (std::string line; std::getline(lines, line);) {
    if (line == wanted) return {};
  }
  return fail("{} is damaged, or is not the file that this backup wrote: it does not match {}",
              file.string(), list.string());
}

// All that can be told of a file from before the lists. qemu reads zeroes past the end of one that
// was cut short, and its own check misses less than a cluster.
Status check_length(const fs::path& file) {
  const auto damaged = fail("{} is damaged", file.string());
  if (!devices::Child::output_of({"qemu-img", "check", "-f", "qcow2", file})) return damaged;
  const auto runs = ask_qemu("map", file);
  TRY(runs);
  std::error_code error;
  const std::uint64_t size = fs::file_size(file, error);
  for (const nlohmann::json& run : *runs) {
    if (run.value("depth", 0) != 0 || !run.value("data", false) || !run.contains("offset"))
      continue;
    if (run.value("offset", size) + run.value("length", size) > size) return damaged;
  }
  return {};
}

// Only a folder's own config can tell that the release which wrote it made no checksums.
bool may_lack_checksums(const fs::path& folder) {
  const auto text = config::read_config_text(folder / "cluster.toml");
  return text && !text->contains(kHasChecksums);
}

// Gives the volume's size.
Result<std::uint64_t> check_chain(const fs::path& file, std::set<std::string>& unsummed_folders) {
  const auto chain = ask_qemu("info", file);
  TRY(chain);
  bool rests_on_checksums = false;
  for (const nlohmann::json& link : *chain | std::views::reverse) {
    std::error_code error;
    const fs::path path = link.value("filename", "");
    const fs::path folder = path.parent_path().lexically_normal();
    const fs::path list = folder / "checksums";
    if (fs::exists(list, error)) {
      rests_on_checksums = true;
      TRY(check_against(list, path));
    } else if (!rests_on_checksums && may_lack_checksums(folder)) {
      unsummed_folders.insert(folder);
      TRY(check_length(path));
    } else {
      return fail(
          "{} is missing, so damage could not be found. Put it back, or take another backup's "
          "folder",
          list.string());
    }
  }
  return chain->front().value("virtual-size", std::uint64_t{0});
}

Status check_none_is_left_out(const fs::path& folder, const config::Config& then,
                              const config::Config& now, const BackupChoice& choice) {
  const auto present = databases_of(now);
  std::set<std::string> lacking;
  for (const auto& [volume, database] : databases_of(then)) {
    std::error_code error;
    if (!present.contains(volume) && !choice.databases.contains(database) &&
        !choice.without_volumes.contains(volume) && fs::exists(file_of(folder, volume), error)) {
      lacking.insert(database);
    }
  }
  if (lacking.empty()) return {};
  return fail(
      "the backup has {}, which the group lacks. Add that with `tidemark reload`, or name the "
      "databases to restore with --database",
      fmt::join(lacking, ", "));
}

Status check_none_was_removed(const config::Config& then, const config::Config& now,
                              const BackupChoice& choice) {
  const auto present = databases_of(now);
  for (const auto& [volume, database] : databases_of(then)) {
    if (!choice.databases.contains(database) || choice.without_volumes.contains(volume) ||
        (present.contains(volume) && choice.databases.contains(present.at(volume)))) {
      continue;
    }
    return fail(
        "{} had the volume {} then, and has not now. Add that with `tidemark reload`, or if its "
        "engine can start without it, add --without-volume {}",
        database, volume, volume);
  }
  return {};
}

}  // namespace

std::map<std::string, std::string> databases_of(const config::Config& config) {
  std::map<std::string, std::string> databases;
  for (const auto& [name, shard] : config.shards) {
    for (const config::Volume& volume : shard.volumes) databases[volume.name] = volume.database;
  }
  return databases;
}

Result<CheckedBackup> check_backup(const config::Config& config, BackupChoice choice) {
  std::error_code error;
  const fs::path folder = fs::canonical(choice.folder, error);
  if (error) return fail("cannot open {}: {}", choice.folder, error.message());
  // `tidemark-backup` writes the config after the last volume.
  const auto then = config::load_config(folder / "cluster.toml");
  if (!then) return fail("{} is no finished backup: {}", folder.string(), then.error().message);
  if (choice.databases.empty()) {
    for (const auto& [volume, database] : databases_of(config)) choice.databases.insert(database);
    TRY(check_none_is_left_out(folder, *then, config, choice));
  }
  TRY(check_none_was_removed(*then, config, choice));

  CheckedBackup checked{.backup = {.name = folder}, .databases = choice.databases};
  restore::Backup& backup = checked.backup;
  for (const auto& [volume, database] : databases_of(config)) {
    if (!choice.databases.contains(database)) continue;
    if (!fs::exists(file_of(folder, volume), error)) {
      return fail(
          "{} is missing. Restore {} from another backup's folder, and name the other databases "
          "with --database. If that volume was added since, first give it a database of its own "
          "with `tidemark reload`",
          file_of(folder, volume).string(), database);
    }
    const auto size = check_chain(file_of(folder, volume), checked.unsummed_folders);
    TRY(size);
    backup.sizes[volume] = *size;
  }
  backup.open = [folder, sizes = backup.sizes](const std::string& volume) {
    return Qcow2Reader::open(file_of(folder, volume), sizes.at(volume));
  };
  return checked;
}

}  // namespace tidemark::cli
