// A layer with any bytes laid over it, or after it, is refused or gives only what was saved.
#include <cstring>

#include "base/check.h"
#include "fake/disk.h"
#include "undo/layer.h"

using namespace tidemark;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  std::uint16_t at = 0;
  if (size < sizeof at) return 0;
  std::memcpy(&at, data, sizeof at);
  const Bytes noise(data + sizeof at, data + size);

  fake::Disk disk;
  CHECK(disk.make_folders("/history"));
  auto made = undo::Layer::create(disk, "/history", {});
  CHECK(made);
  const Bytes saved(700, 's');
  for (std::uint64_t entry = 0; entry < 3; ++entry) {
    CHECK(made->add({VolumeId{1}, entry * kMiB, saved.size()}, saved) && made->sync());
  }
  CHECK(made->file()->write(at % (made->length() + 1), noise));

  auto layer = undo::Layer::open(disk, "/history/" + undo::Layer::name_of(0));
  if (!layer || !layer->recover_tail()) return 0;
  const auto entries = layer->list(layer->length(), [](const auto&) { return Status{}; });
  for (const std::uint64_t entry : entries.value_or(std::vector<std::uint64_t>{})) {
    std::ignore = layer->read_entry(entry, [&](const Extent& extent, ByteView content) {
      CHECK(extent.offset % kMiB == 0 && content == saved);
      return Status{};
    });
  }
  return 0;
}
