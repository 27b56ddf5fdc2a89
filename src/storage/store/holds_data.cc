#include "store/holds_data.h"

#include <algorithm>
#include <cerrno>

#include "base/zeroes.h"

namespace tidemark::store {
namespace {

constexpr std::uint64_t kSamples = 128;
constexpr std::uint64_t kSampleBytes = 128 * kKiB;

Result<bool> has_data_in_a_sample(env::Disk& disk, const std::string& path) {
  const auto file = disk.open(path, env::OpenMode::kExisting);
  TRY(file);
  const auto size = (*file)->size();
  TRY(size);
  for (std::uint64_t at = 0; at < *size; at += std::max(*size / kSamples, kSampleBytes)) {
    const auto run = (*file)->next_data(at);
    TRY(run);
    if (!*run) break;
    at = (*run)->offset;
    Bytes sample(std::min(kSampleBytes, *size - at), '\0');
    TRY((*file)->read(at, sample));
    if (!is_zeroes(sample)) return true;
  }
  return false;
}

}  // namespace

bool holds_data(env::Disk& disk, const std::string& path) {
  const auto found = has_data_in_a_sample(disk, path);
  return found ? *found : found.error().code != ENOENT;
}

}  // namespace tidemark::store
