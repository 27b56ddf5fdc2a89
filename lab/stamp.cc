#include "lab/stamp.h"

#include <libnbd.h>

#include <algorithm>

#include "base/units.h"
#include "workload/content.h"
#include "workload/image.h"
#include "workload/link.h"

namespace tidemark::lab {
namespace {

using workload::kSector;

constexpr std::uint64_t kWriteSize = 64 * kKiB;

std::string stamps(const std::string& volume, std::uint64_t offset, std::uint64_t length) {
  std::string content;
  for (std::uint64_t at = offset; at < offset + length; at += kSector) {
    content += fmt::format("{:.<{}}", fmt::format("{} at {}", volume, at), kSector);
  }
  return content;
}

}  // namespace

Result<std::string> uri_of(const Result<workload::Exports>& exports, const std::string& volume) {
  TRY(exports);
  const auto found = std::ranges::find(*exports, volume, &workload::Export::volume);
  if (found == exports->end()) return fail("{} is not among the exports", volume);
  return found->uri;
}

Status stamp(const Result<workload::Exports>& exports, const std::string& volume,
             std::uint64_t offset, std::uint64_t length) {
  const auto uri = uri_of(exports, volume);
  TRY(uri);
  const workload::NbdHandle client = workload::make_nbd_handle();
  if (nbd_connect_uri(client.get(), uri->c_str()) != 0) return workload::nbd_failure(*uri);
  for (std::uint64_t at = offset; at < offset + length; at += kWriteSize) {
    const std::string content = stamps(volume, at, std::min(kWriteSize, offset + length - at));
    if (nbd_pwrite(client.get(), content.data(), content.size(), at, LIBNBD_CMD_FLAG_FUA) != 0) {
      return workload::nbd_failure(*uri);
    }
  }
  nbd_shutdown(client.get(), 0);
  return {};
}

Status check_stamps(const Result<workload::Exports>& exports, const std::string& volume,
                    std::uint64_t size) {
  const auto uri = uri_of(exports, volume);
  TRY(uri);
  std::uint64_t intact = 0;
  const auto found =
      workload::read_image(*uri, [&](std::uint64_t offset, std::span<const char> data) {
        if (offset == intact && std::ranges::equal(data, stamps(volume, offset, data.size()))) {
          intact += data.size();
        }
      });
  TRY(found);
  if (*found != size) return fail("{} has {} bytes, and should have {}", *uri, *found, size);
  if (intact != size) return fail("{} is not as it was written, from byte {} on", *uri, intact);
  return {};
}

}  // namespace tidemark::lab
