#include "store/stamp.h"

#include <xxhash.h>

#include <cerrno>
#include <filesystem>

#include "env/whole_file.h"

namespace tidemark::store {
namespace {

constexpr std::uint64_t kMostBytes = 64 * kKiB;
constexpr std::string_view kFolderLine = "\nfolder ";

}  // namespace

Result<Bytes> read_stamp(env::Disk& disk, const std::string& path) {
  return env::read_file(disk, path, kMostBytes);
}

std::string last_line_of_stamp(std::string_view rest) {
  return fmt::format("sum {:016x}\n", XXH3_64bits(rest.data(), rest.size()));
}

std::string make_stamp(std::string_view owner_lines, std::string_view folder_id) {
  const std::string text = fmt::format("{}{}{}\n", owner_lines, kFolderLine.substr(1), folder_id);
  return text + last_line_of_stamp(text);
}

std::string folder_id_in(std::string_view stamp) {
  const std::size_t line = stamp.find(kFolderLine);
  if (line == std::string_view::npos) return "";
  std::string_view id = stamp.substr(line + kFolderLine.size());
  id = id.substr(0, id.find('\n'));
  return stamp == make_stamp(stamp.substr(0, line + 1), id) ? std::string(id) : "";
}

Status claim(env::Disk& disk, const std::string& folder) {
  const auto pattern =
      read_stamp(disk, std::filesystem::path(folder).parent_path() / kStampPattern);
  if (!pattern && pattern.error().code == ENOENT) return {};
  TRY(pattern);
  const std::string path = folder + "/" + kStamp;
  const auto stamp = read_stamp(disk, path);
  if (!stamp && stamp.error().code == ENOENT) {
    // A full disk must not keep a store from opening.
    const Status stamped = env::replace_file(disk, path, *pattern);
    return stamped || stamped.error().code == ENOSPC ? Status{} : stamped;
  }
  TRY(stamp);
  const std::string its = folder_id_in(*stamp);
  const std::string own = folder_id_in(*pattern);
  if (its.empty() || own.empty() || its == own) return {};
  return fail(
      "{} comes from another data folder: restart the node, which then finds out whose it is",
      folder);
}

}  // namespace tidemark::store
