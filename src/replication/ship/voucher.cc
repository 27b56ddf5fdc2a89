#include "ship/voucher.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>

#include <array>

#include "base/check.h"
#include "store/record_format.h"
#include "wire/extents.h"

namespace tidemark::ship {
namespace {

using store::RecordKind;

const unsigned char* raw(const void* bytes) { return static_cast<const unsigned char*>(bytes); }

// Where the records of `batch` end, if they are the owner's next after `held`.
Result<Lsn> follow_records(const proto::Progress& held, const proto::Batch& batch, ByteView body) {
  const Error forged{"a stand-in sent what the shard's owner did not write there"};
  const std::uint64_t run = batch.after().exact().incarnation();
  const Notary notary(held.secret(), run);
  Lsn lsn{held.exact().lsn()};
  std::uint64_t follows = held.exact().incarnation();
  auto next = batch.vouchers().begin();
  auto take = [&](RecordKind kind, const Extent& extent, std::uint64_t bytes) -> Status {
    const ByteView payload = kind == RecordKind::kWrite ? body.substr(0, bytes) : ByteView();
    if (next == batch.vouchers().end() ||
        next->mark() != notary.voucher(lsn, kind, extent, payload, std::exchange(follows, run))) {
      return std::unexpected(forged);
    }
    ++next;
    body.remove_prefix(payload.size());
    lsn = lsn + store::record_size(bytes);
    return {};
  };
  auto take_notes = [&]() -> Status {
    while (next != batch.vouchers().end() && next->has_note_bytes()) {
      TRY(take(RecordKind::kNote, {.length = next->note_bytes()}, next->note_bytes()));
    }
    return {};
  };
  TRY(wire::for_each_extent(batch.pieces(), [&](const Extent& extent, bool is_zero) -> Status {
    TRY(take_notes());
    return is_zero ? take(RecordKind::kZero, extent, 0)
                   : take(RecordKind::kWrite, extent, extent.length);
  }));
  TRY(take_notes());
  if (next != batch.vouchers().end()) return std::unexpected(forged);
  return lsn;
}

}  // namespace

Notary::Notary(Bytes secret, std::uint64_t incarnation)
    : secret_(std::move(secret)), incarnation_(incarnation) {
  static EVP_MAC* const kSipHash = EVP_MAC_fetch(nullptr, OSSL_MAC_NAME_SIPHASH, nullptr);
  CHECK(kSipHash != nullptr);
  mac_.reset(EVP_MAC_CTX_new(kSipHash), EVP_MAC_CTX_free);
  secret_.resize(kSecretBytes);
}

std::uint64_t Notary::voucher(Lsn begin, RecordKind kind, const Extent& extent, ByteView payload,
                              std::uint64_t follows) const {
  const bool is_note = kind == RecordKind::kNote;
  const std::array<std::uint64_t, 6> head{follows,
                                          std::to_underlying(begin),
                                          std::to_underlying(kind),
                                          is_note ? 0 : std::to_underlying(extent.volume),
                                          is_note ? 0 : extent.offset,
                                          extent.length};
  return mark({reinterpret_cast<const char*>(head.data()), sizeof head},
              is_note ? ByteView() : payload);
}

std::uint64_t Notary::mark(ByteView head, ByteView body) const {
  std::array<std::uint64_t, 2> mark{};
  std::size_t length = 0;
  CHECK(EVP_MAC_init(mac_.get(), raw(secret_.data()), secret_.size(), nullptr) == 1 &&
        EVP_MAC_update(mac_.get(), raw(&incarnation_), sizeof incarnation_) == 1 &&
        EVP_MAC_update(mac_.get(), raw(head.data()), head.size()) == 1 &&
        EVP_MAC_update(mac_.get(), raw(body.data()), body.size()) == 1 &&
        EVP_MAC_final(mac_.get(), reinterpret_cast<unsigned char*>(mark.data()), &length,
                      sizeof mark) == 1);
  return mark[0];
}

// It names no hash: the owner may have to write these records again, and those of 0.1.0 then get
// others.
void advance(proto::Progress& progress, const store::Position& to) {
  *progress.mutable_exact() = to_wire(to);
  progress.clear_partial();
  if (to.lsn >= Lsn{progress.newest().lsn()}) progress.clear_newest();
}

Status check_mandate(const proto::Progress& held, std::uint64_t epoch,
                     const proto::Mandate& mandate) {
  if (held.epoch() != epoch || held.secret().empty()) return {};
  if (mandate.mark() == Notary(held.secret(), mandate.incarnation()).mandate()) return {};
  return fail("the shard's owner has allowed no stand-in");
}

Status take_from_stand_in(proto::Progress& held, std::uint64_t epoch, const proto::Mandate& mandate,
                          proto::ToStandby& message, ByteView body) {
  const proto::Batch& sent = message.batch();
  if (!message.has_batch() || sent.is_compressed() || sent.has_references() || sent.is_catch_up() ||
      sent.relay_exact() != 0 || held.epoch() != epoch || !is_exact(held)) {
    return fail("a stand-in may only add its owner's records to a complete copy");
  }
  if (held.secret().empty()) return {};
  TRY(check_mandate(held, epoch, mandate));
  const auto end = follow_records(held, sent, body);
  TRY(end);
  const proto::Progress& claimed = sent.after();
  if (!sent.vouchers().empty()) advance(held, {claimed.exact().incarnation(), *end});
  if (claimed.has_cut() && held.exact().incarnation() != mandate.incarnation()) {
    return fail("the stand-in's mandate is of another run of the shard's owner");
  }
  if (claimed.exact().lsn() != held.exact().lsn() || (claimed.has_cut() && reach_of(held) > *end)) {
    return fail("a stand-in claims more than it has sent");
  }
  held.set_batches(claimed.batches());
  held.set_next_cut(claimed.next_cut());
  proto::Progress after = held;
  if (claimed.has_cut()) *after.mutable_cut() = claimed.cut();
  *message.mutable_batch()->mutable_after() = std::move(after);
  message.mutable_batch()->clear_vouchers();
  return {};
}

}  // namespace tidemark::ship
