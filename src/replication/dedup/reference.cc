#include "dedup/reference.h"

namespace tidemark::dedup {

proto::References to_wire(std::span<const Reference> references) {
  proto::References list;
  Reference last;
  for (const Reference& reference : references) {
    const Extent& from = reference.from;
    list.add_gaps(static_cast<std::uint32_t>(reference.at - last.end()));
    list.add_cells(static_cast<std::uint32_t>(from.length / kCellBytes));
    list.add_volumes(std::to_underlying(from.volume) ^ std::to_underlying(last.from.volume));
    list.add_steps(
        static_cast<std::int64_t>(from.offset / kCellBytes - last.from.end() / kCellBytes));
    last = reference;
  }
  return list;
}

Result<std::vector<Reference>> from_wire(const proto::References& list, std::uint64_t data_bytes) {
  const int count = list.gaps_size();
  if (list.cells_size() != count || list.volumes_size() != count || list.steps_size() != count) {
    return fail("a batch's list of references is malformed");
  }
  std::vector<Reference> references;
  Reference last;
  for (int i = 0; i < count; ++i) {
    last = {last.end() + list.gaps(i),
            {VolumeId{std::to_underlying(last.from.volume) ^ list.volumes(i)},
             last.from.end() + static_cast<std::uint64_t>(list.steps(i)) * kCellBytes,
             list.cells(i) * kCellBytes}};
    if (last.from.end() <= last.from.offset || last.end() > data_bytes) {
      return fail("a batch has a reference to an impossible range");
    }
    references.push_back(last);
  }
  return references;
}

}  // namespace tidemark::dedup
