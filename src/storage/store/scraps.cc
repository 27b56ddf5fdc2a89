#include "store/scraps.h"

#include <algorithm>
#include <bit>

#include "env/whole_file.h"
#include "store/displaced.h"
#include "store/scraps.pb.h"

namespace tidemark::store {

Status set_scraps_aside(env::Disk& disk, const std::string& shard_folder, Volume& volume) {
  pb::Scraps kept;
  if (!kept.ParseFromString(volume.record().SerializeAsString())) return fail("they are malformed");
  for (const pb::Scrap& scrap : kept.scraps()) {
    Bytes cell(kMarkCellBytes, '\0');
    const bool is_read = volume.file().read(scrap.offset(), cell).has_value();
    if (is_read && !find_mark(volume.id(), scrap.offset(), cell)) continue;
    for (std::size_t at = 0; at < std::min(cell.size(), scrap.bytes().size()); ++at) {
      const int length = std::countr_one(scrap.written() >> at);
      if (length == 0) continue;
      const std::string path = fmt::format("{}/{}.{}.written", disputed_folder(shard_folder),
                                           volume.name(), scrap.offset() + at);
      TRY(env::replace_file(disk, path, scrap.bytes().substr(at, length)));
      at += length;
    }
  }
  return {};
}

}  // namespace tidemark::store
