// Whatever a neighbour or its file says, the records taken from it follow on and fit the shard.
#include "base/check.h"
#include "mirror/run.h"
#include "mirror/shard_key.h"
#include "mirror/tail.h"
#include "wire/pack.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tidemark;
  const Bytes input(reinterpret_cast<const char*>(data), size);
  std::ignore = mirror::parse_key("shard", env::Entry{input});
  std::ignore = mirror::Tail::decode(input);
  const auto sent = wire::unpack<mirror::proto::Tail>(input);
  if (!sent) return 0;

  mirror::Tail tail(sent->shard(), sent->id());
  for (const auto& run : sent->runs()) std::ignore = tail.append(mirror::view_of(run));
  tail.trim(Lsn{sent->end()}, Lsn{sent->durable()});
  const auto reloaded = mirror::Tail::decode(tail.encode());
  CHECK(reloaded && reloaded->end() == tail.end());

  Lsn at{sent->begin()};
  const auto records = mirror::records_of(*sent, at, {{VolumeId{1}, kMiB}});
  if (!records) return 0;
  for (const mirror::Record& record : *records) {
    CHECK(std::exchange(at, record.end) == record.begin);
    CHECK(record.kind == store::RecordKind::kNote || record.extent.end() <= kMiB);
    CHECK(record.kind == store::RecordKind::kZero || record.payload.size() == record.extent.length);
  }
  return 0;
}
