// Opens a chain from the input, taken both as a whole log file and as the bodies of frames whose
// checksums are right, and then uses it.
#include "backlog/change_log.h"
#include "base/check.h"
#include "fake/disk.h"

namespace tidemark::backlog {
namespace {

void open_and_use(fake::Disk& disk) {
  const auto chain = Chain::open(disk, {.folder = "/chain", .memory_bytes = 4 * kKiB}, Lsn{5});
  if (!chain) return;
  (*chain)->changed({}, 100);
  CHECK((*chain)->close(Lsn{100}, 1));
  (*chain)->deliver({.batches = 100, .exact = Lsn{50}, .partial = {CycleId{1}, {}, 100}});
  (*chain)->summary();
  CHECK((*chain)->rewind({}));
}

void fuzz(ByteView input) {
  fake::Disk disk;
  CHECK(disk.make_folders("/chain"));
  CHECK(disk.open("/chain/changes", env::OpenMode::kCreate).value()->write(0, input));
  open_and_use(disk);

  ChangeLog log(disk, "/chain", [&](const ChangeSink& sink) -> Status {
    while (!input.empty()) {  // A length byte, then a body.
      const auto body = input.substr(1, static_cast<std::uint8_t>(input.front()));
      input.remove_prefix(1 + body.size());
      if (const auto change = decode_change(body)) TRY(sink(*change));
    }
    return {};
  });
  CHECK(log.sync());
  open_and_use(disk);
}

}  // namespace
}  // namespace tidemark::backlog

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  tidemark::backlog::fuzz({reinterpret_cast<const char*>(data), size});
  return 0;
}
