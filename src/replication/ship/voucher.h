// What lets a copy take a shard from a node that is not its owner. The owner tells its copies a
// secret, and with it marks each key that allows a stand-in, and each record that it mirrors.
//
// Invariant: a stand-in can add to a copy only the owner's next records, unchanged and in order.
#pragma once

#include <openssl/types.h>

#include <memory>

#include "ship/protocol.h"

namespace tidemark::ship {

inline constexpr std::size_t kSecretBytes = 16;

// Marks for one incarnation of the owner's journal.
class Notary {
 public:
  Notary(Bytes secret, std::uint64_t incarnation);

  std::uint64_t mandate() const { return mark({}, {}); }
  // Of a note only the length counts, since no copy gets its bytes. The incarnation `follows` wrote
  // the record before, so a copy can leave one run only where the next began.
  std::uint64_t voucher(Lsn begin, store::RecordKind kind, const Extent& extent, ByteView payload,
                        std::uint64_t follows) const;

 private:
  std::uint64_t mark(ByteView head, ByteView body) const;

  Bytes secret_;
  std::uint64_t incarnation_;
  std::shared_ptr<EVP_MAC_CTX> mac_;
};

// Moves a copy on by a stand-in's records.
void advance(proto::Progress& progress, const store::Position& to);

// A copy that its owner has told no secret, as just after an upgrade, can check nothing.
Status check_mandate(const proto::Progress& held, std::uint64_t epoch,
                     const proto::Mandate& mandate);

// A batch's records are of one incarnation, which its progress names.
// Checks a stand-in's message to a copy that stands at `held`, and moves that on. Of the progress
// that the stand-in claims, only what concerns cuts is kept.
Status take_from_stand_in(proto::Progress& held, std::uint64_t epoch, const proto::Mandate& mandate,
                          proto::ToStandby& message, ByteView body);

}  // namespace tidemark::ship
