#include "workload/image.h"

#include <fcntl.h>
#include <libnbd.h>

#include <algorithm>
#include <vector>

#include "workload/content.h"
#include "workload/link.h"
#include "workload/system.h"

namespace tidemark::workload {
namespace {

constexpr std::uint64_t kReadSize = kMiB;
constexpr std::uint64_t kStatusSize = 2 * kGiB;
constexpr std::uint64_t kBridgedHole = 64 * kKiB;  // Cheaper to read than to skip.

struct Range {
  std::uint64_t start;
  std::uint64_t end;
};
using Ranges = std::vector<Range>;
using Reader = std::function<Status(std::uint64_t offset, std::span<char> out)>;

void add_data(Ranges& ranges, std::uint64_t start, std::uint64_t end) {
  start -= start % kSector;
  if (ranges.empty() || start > ranges.back().end + kBridgedHole) ranges.push_back({start, end});
  ranges.back().end = end;
}

Result<std::uint64_t> read_ranges(const Ranges& ranges, std::uint64_t size, const Reader& read,
                                  const ImageVisitor& visit) {
  std::vector<char> buffer(kReadSize);
  for (const Range& range : ranges) {
    const std::uint64_t end = std::min(size, (range.end + kSector - 1) / kSector * kSector);
    for (std::uint64_t offset = range.start; offset < end; offset += kReadSize) {
      const std::size_t length = std::min(kReadSize, end - offset);
      TRY(read(offset, {buffer.data(), length}));
      const std::size_t padded = (length + kSector - 1) / kSector * kSector;
      std::fill_n(buffer.data() + length, padded - length, 0);
      visit(offset, {buffer.data(), padded});
    }
  }
  return size;
}

Result<std::uint64_t> read_raw_file(const std::string& path, const ImageVisitor& visit) {
  const os::Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) return os::cannot("open", path);
  const off_t size = lseek(file.get(), 0, SEEK_END);
  if (size < 0) return os::cannot("read", path);
  Ranges ranges;
  for (off_t at = 0; at < size;) {
    const off_t start = lseek(file.get(), at, SEEK_DATA);
    if (start < 0 && errno == ENXIO) break;
    at = lseek(file.get(), start, SEEK_HOLE);
    if (at < 0) return os::cannot("find the holes of", path);
    add_data(ranges, start, at);
  }
  const auto read = [&](std::uint64_t offset, std::span<char> out) -> Status {
    const ssize_t length = pread(file.get(), out.data(), out.size(), static_cast<off_t>(offset));
    if (length != std::ssize(out)) return os::cannot("read", path);
    return {};
  };
  return read_ranges(ranges, size, read, visit);
}

struct Mapping {
  Ranges ranges;
  std::uint64_t known = 0;
};

int on_extents(void* mapping, const char*, std::uint64_t, std::uint32_t* entries, std::size_t count,
               int*) {
  auto& [ranges, known] = *static_cast<Mapping*>(mapping);
  for (std::size_t i = 0; i + 1 < count; i += 2) {
    if ((entries[i + 1] & LIBNBD_STATE_ZERO) == 0) add_data(ranges, known, known + entries[i]);
    known += entries[i];
  }
  return 0;
}

Result<std::uint64_t> read_export(const std::string& uri, const ImageVisitor& visit) {
  const NbdHandle handle = make_nbd_handle();
  nbd_handle* nbd = handle.get();
  nbd_add_meta_context(nbd, LIBNBD_CONTEXT_BASE_ALLOCATION);
  if (nbd_connect_uri(nbd, uri.c_str()) < 0) return nbd_failure(uri);
  const auto size = static_cast<std::uint64_t>(nbd_get_size(nbd));
  Mapping mapping;
  if (nbd_can_meta_context(nbd, LIBNBD_CONTEXT_BASE_ALLOCATION) != 1) mapping = {{{0, size}}, size};
  while (mapping.known < size) {
    const std::uint64_t from = mapping.known;
    const std::uint64_t length = std::min(kStatusSize, size - from);
    if (nbd_block_status(nbd, length, from, {on_extents, &mapping}, 0) < 0) return nbd_failure(uri);
    if (mapping.known == from) return fail("{}: block status describes nothing at {}", uri, from);
  }
  const auto read = [&](std::uint64_t offset, std::span<char> out) -> Status {
    if (nbd_pread(nbd, out.data(), out.size(), offset, 0) < 0) return nbd_failure(uri);
    return {};
  };
  auto result = read_ranges(mapping.ranges, size, read, visit);
  nbd_shutdown(nbd, 0);
  return result;
}

}  // namespace

Result<std::uint64_t> read_image(const std::string& uri, const ImageVisitor& visit) {
  return uri.contains("://") ? read_export(uri, visit) : read_raw_file(uri, visit);
}

}  // namespace tidemark::workload
