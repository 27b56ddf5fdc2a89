#include "setup/serials.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <cerrno>

#include "env/whole_file.h"
#include "os/disk.h"
#include "pki/revocation_list.h"

namespace tidemark::setup {
namespace {

using Serials = std::set<std::string>;

constexpr const char* kRefused = ".refused";  // No key can have this name.
constexpr std::uint64_t kMostBytes = 64 << 20;

std::string path_of(const std::string& tls_dir, const std::string& list) {
  return fmt::format("{}/serials/{}", tls_dir, list);
}

Result<Serials> read_list(const std::string& tls_dir, const std::string& list) {
  os::Disk disk;
  const auto text = env::read_file(disk, path_of(tls_dir, list), kMostBytes);
  if (!text && text.error().code == ENOENT) return Serials{};
  TRY(text);
  Serials serials = absl::StrSplit(*text, '\n', absl::SkipEmpty());
  return serials;
}

Status add_to_list(const std::string& tls_dir, const std::string& list, Serials more) {
  auto serials = read_list(tls_dir, list);
  TRY(serials);
  serials->merge(more);
  os::Disk disk;
  return env::replace_file(disk, path_of(tls_dir, list),
                           fmt::format("{}\n", fmt::join(*serials, "\n")));
}

}  // namespace

// A new holder has no certificate yet, and a renewal is how a damaged one is mended.
Status remember_serial(const std::string& tls_dir, const std::string& name) {
  const auto serial = pki::serial_in(tls_dir, name);
  return serial ? add_to_list(tls_dir, name, {*serial}) : Status{};
}

Status refuse_serials(const std::string& tls_dir, const std::string& name) {
  TRY(remember_serial(tls_dir, name));
  const auto serials = read_list(tls_dir, name);
  TRY(serials);
  return add_to_list(tls_dir, kRefused, *serials);
}

Result<Serials> refused_serials(const std::string& tls_dir) { return read_list(tls_dir, kRefused); }

}  // namespace tidemark::setup
