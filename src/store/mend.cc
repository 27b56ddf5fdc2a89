#include "store/mend.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>

namespace tidemark::store {
namespace {

// The sealed header that differs from `found` in at most one byte.
std::optional<Header> nearest_sealed(const Header& found, std::uint64_t incarnation, Lsn lsn) {
  if (found.is_sealed_for(incarnation, lsn)) return found;
  for (std::size_t at = 0; at < offsetof(Header, hash); ++at) {
    Header tried = found;
    for (unsigned value = 0; value <= UINT8_MAX; ++value) {
      reinterpret_cast<unsigned char*>(&tried)[at] = static_cast<unsigned char>(value);
      if (tried.is_sealed_for(incarnation, lsn)) return tried;
    }
  }
  return std::nullopt;
}

bool differ_in_one_byte_at_most(std::uint64_t one, std::uint64_t other) {
  const auto difference = std::bit_cast<std::array<char, sizeof one>>(one ^ other);
  return std::ranges::count(difference, 0) + 1 >= std::ssize(difference);
}

}  // namespace

Result<bool> mend_record(const Ring& ring, Boundary at, Lsn limit, std::uint64_t incarnation) {
  Bytes found(sizeof(Header), '\0');
  TRY(ring.read(at.lsn, found));
  std::optional<Header> header = nearest_sealed(header_at(found), incarnation, at.lsn);
  const Lsn payload_at = at.lsn + sizeof(Header);
  if (!header || !header->is_of_record() || payload_at + header->payload_bytes() > limit) {
    return false;
  }
  Bytes payload(header->payload_bytes(), '\0');
  TRY(ring.read(payload_at, payload));

  const auto hash = [&] { return header->running_hash(payload, at.hash); };
  if (differ_in_one_byte_at_most(header->hash, hash())) {
    header->hash = hash();
  } else if (!mend_word(payload, header->locator, [&] { return header->hash == hash(); })) {
    return false;
  }
  TRY(ring.write(at.lsn, Bytes(reinterpret_cast<const char*>(&*header), sizeof(Header)) + payload));
  return true;
}

}  // namespace tidemark::store
