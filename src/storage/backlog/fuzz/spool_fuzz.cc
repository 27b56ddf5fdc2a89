// Takes the input as a span, stored and before compression, and as the spool's index.
#include <zstd.h>

#include "backlog/spool_files.h"
#include "base/check.h"
#include "fake/disk.h"

namespace tidemark::backlog {
namespace {

void decode_and_send(ByteView stored) {
  auto decoded = Span::decode(stored, Lsn{}, Lsn{kMaxSpanBytes});
  if (!decoded) return;
  CHECK(Span::decode(decoded->encode(), decoded->begin(), decoded->end()));
  const auto span = std::make_shared<const Span>(std::move(*decoded));
  for (Lsn at = span->begin(); at < span->end();) {
    const Span::Slice slice = Span::slice(span, at, 100);
    CHECK(slice.end > at);
    CHECK(slice.records->for_each([](const store::Record& record, ByteView data) {
      CHECK(record.kind == store::RecordKind::kZero || Bytes(data).size() == record.extent.length);
    }));
    at = slice.end;
  }
}

void fuzz(ByteView input) {
  decode_and_send(input);
  Bytes stored(ZSTD_compressBound(input.size()), '\0');
  stored.resize(ZSTD_compress(stored.data(), stored.size(), input.data(), input.size(), 1));
  decode_and_send(stored);

  fake::Disk disk;
  CHECK(disk.open("/spool-index", env::OpenMode::kCreate).value()->write(0, input));
  CHECK(SpoolFiles::open(disk, "").value()->load());
}

}  // namespace
}  // namespace tidemark::backlog

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  tidemark::backlog::fuzz({reinterpret_cast<const char*>(data), size});
  return 0;
}
