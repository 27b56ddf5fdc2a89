#include "backlog/change.h"

#include "backlog/varint.h"

namespace tidemark::backlog {
namespace {

// Calls `visit` with each integer field, in the order of the format.
void for_each_integer(auto& change, auto visit) {
  auto& delivery = change.delivery;
  std::apply([&](auto&... field) { (visit(field), ...); },
             std::tie(change.kind, change.id, change.lsn, change.number, change.flags,
                      delivery.batches, delivery.exact, delivery.partial.cycle,
                      delivery.partial.volume, delivery.partial.offset));
}

// The unit that pack_size() leaves free. As an extent's first varint it says that the volume and
// an absolute offset follow, in place of the gap from the extent before.
constexpr std::uint64_t kJump = 1;

}  // namespace

void encode(const Change& change, Bytes& out) {
  for_each_integer(change, [&](auto field) { put_varint(out, static_cast<std::uint64_t>(field)); });
  put_varint(out, change.memo.size());
  out += change.memo;
  Extent last;
  for (const Extent& extent : change.extents) {
    if (extent.volume != last.volume || extent.offset < last.end()) {
      put_varint(out, std::uint64_t{std::to_underlying(extent.volume)} << 2 | kJump);
      last = {};
    }
    put_varint(out, pack_size(extent.offset - last.end()));
    put_varint(out, pack_size(extent.length));
    last = extent;
  }
}

Result<Change> decode_change(ByteView bytes) {
  const char* at = bytes.data();
  const char* const end = at + bytes.size();
  Change change;
  for_each_integer(change,
                   [&]<typename T>(T& field) { field = static_cast<T>(get_varint(at, end)); });
  if (at == end) return fail("a change is cut short");
  const auto memo_bytes = get_varint(at, end);
  if (memo_bytes > static_cast<std::uint64_t>(end - at)) return fail("a memo is cut short");
  change.memo.assign(at, memo_bytes);
  at += memo_bytes;
  for (Extent last; at != end; change.extents.push_back(last)) {
    auto first = get_varint(at, end);
    if (first % 4 == kJump) {
      last = {static_cast<VolumeId>(first >> 2)};
      first = get_varint(at, end);
    }
    const auto gap = unpack_size(first);
    const auto length = unpack_size(get_varint(at, end));
    last = {last.volume, last.end() + gap, length};
    if (gap > kMaxOffset || length > kMaxOffset || last.end() > kMaxOffset) {
      return fail("an extent is out of range");
    }
  }
  return change;
}

}  // namespace tidemark::backlog
