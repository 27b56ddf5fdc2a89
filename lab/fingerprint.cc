#include "lab/fingerprint.h"

#include <algorithm>
#include <fstream>

#include "workload/content.h"
#include "workload/image.h"

namespace tidemark::lab {
namespace {

using workload::kSector;
using Sectors = Fingerprint::mapped_type;

void note(Sectors& sectors, std::uint64_t offset, std::span<const char> data) {
  for (std::size_t at = 0; at < data.size(); at += kSector) {
    if (workload::is_zero_sector(&data[at])) continue;
    sectors[offset + at] = std::hash<std::string_view>()({&data[at], kSector});
  }
}

Result<std::uint64_t> lay_over(Sectors& sectors, Path list) {
  std::ifstream extents(list);
  std::ifstream changes(list.replace_extension(".changes"), std::ios::binary);
  std::uint64_t offset = 0, length = 0, bytes = 0;
  for (std::string kind; extents >> offset >> length >> kind;) {
    if (offset % kSector != 0 || length % kSector != 0) {
      return fail("{} has {}+{}, and no such write was made", list.string(), offset, length);
    }
    sectors.erase(sectors.lower_bound(offset), sectors.lower_bound(offset + length));
    if (kind == "zero") continue;
    std::string data(length, 0);
    changes.seekg(static_cast<std::streamoff>(offset)).read(data.data(), std::ssize(data));
    if (!changes) return fail("{} ends before {}+{}", list.string(), offset, length);
    note(sectors, offset, data);
    bytes += length;
  }
  return bytes;
}

}  // namespace

Result<Fingerprint> take_fingerprint(const Result<workload::Exports>& exports) {
  TRY(exports);
  Fingerprint fingerprint;
  for (const workload::Export& volume : *exports) {
    Sectors& sectors = fingerprint[volume.volume.substr(0, volume.volume.rfind("@stale"))];
    TRY(workload::read_image(volume.uri, std::bind_front(note, std::ref(sectors))));
  }
  return fingerprint;
}

Result<std::uint64_t> check_salvage(const Path& folder, Fingerprint promoted,
                                    const Result<workload::Exports>& deposed) {
  std::uint64_t salvaged = 0;
  for (const Path& file : std::filesystem::recursive_directory_iterator(folder)) {
    if (file.extension() != ".extents") continue;
    const auto bytes = lay_over(promoted[file.stem()], file);
    TRY(bytes);
    salvaged += *bytes;
  }
  const auto last = take_fingerprint(deposed);
  TRY(last);
  for (const auto& [volume, sectors] : *last) {
    const Sectors& rebuilt = promoted[volume];
    if (rebuilt == sectors) continue;
    Sectors differing;
    std::ranges::set_symmetric_difference(sectors, rebuilt,
                                          std::inserter(differing, differing.end()));
    return fail("the salvage in {} misses {} sectors of {}, the first at byte {}", folder.string(),
                differing.size(), volume, differing.begin()->first);
  }
  return salvaged;
}

}  // namespace tidemark::lab
