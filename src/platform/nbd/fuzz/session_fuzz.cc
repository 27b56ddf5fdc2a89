// Feeds a session any bytes. The backend CHECKs each range; the budget must come back whole.
#include "nbd/tests/memory_backend.h"
#include "nbd/tests/wire.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tidemark;
  using namespace tidemark::nbd;
  Unpacker input(ByteView(reinterpret_cast<const char*>(data), size));
  const auto mode = input.number<std::uint8_t>();
  const auto most_at_once = input.number<std::uint8_t>();
  if (input.overran()) return 0;

  MemoryCatalog catalog;
  MemoryExport& volume = catalog.add("vol", 160 * kKiB);
  volume.stalled = (mode & 1) != 0;
  if ((mode & 2) != 0) volume.failure = Error{"broken"};
  const auto commons = std::make_shared<Commons>();
  {
    FakeLink link(catalog, commons);
    link.exchange(hello());
    if ((mode & 4) != 0) link.exchange(option(Option::kStructuredReply) + select_allocation("vol"));
    if ((mode & 8) != 0) link.exchange(go("vol"));
    link.most_at_once = 1 + most_at_once * std::size_t{most_at_once};
    link.reads_replies = most_at_once > 16;
    link.exchange(input.bytes(size - 2));
    CHECK(commons->budget.used() <= kServerBytes);
    if ((mode & 16) != 0) volume.end_stall();
    link.exchange();
  }
  volume.end_stall();
  CHECK(commons->budget.used() == 0);
  return 0;
}
