#include "workload/content.h"

#include <array>
#include <cstring>
#include <string_view>

namespace tidemark::workload {
namespace {

constexpr std::string_view kBase64 =
    "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
constexpr std::size_t kTagDigits = 11;
constexpr std::size_t kSlack = 96;     // The generators overshoot the sector rather than branch.
constexpr unsigned kTextPercent = 27;  // Sets how well mail compresses.
constexpr std::uint64_t kOdd = 0x9e3779b97f4a7c15;
constexpr std::uint64_t kOddInverse = 0xf1de83e19937733d;
static_assert(kOdd * kOddInverse == 1);

// scramble(scramble(x, kOdd), kOddInverse) == x.
constexpr std::uint64_t scramble(std::uint64_t x, std::uint64_t factor) {
  for (int round = 0; round < 2; ++round) x = (x ^ (x >> 32)) * factor;
  return x ^ (x >> 32);
}

// A counter through a folded multiply: the standard engines cost too much to seed per sector.
class Noise {
 public:
  explicit Noise(std::uint64_t state) : state_(state) {}
  std::uint64_t next() {
    state_ += kOdd;
    const auto product = static_cast<__uint128_t>(state_) * (state_ ^ kOddInverse);
    return static_cast<std::uint64_t>(product >> 64) ^ static_cast<std::uint64_t>(product);
  }

 private:
  std::uint64_t state_;
};

// Each table is indexed by 12 random bits.
struct Tables {
  struct Word {
    std::array<char, 15> letters;
    unsigned char length;
  };
  std::array<Word, 4096> words{};
  std::array<std::array<char, 2>, 4096> digit_pairs{};

  Tables() {
    constexpr std::string_view kLetters = "eeeeetttaaaooiinnsshhrrddllcumwfgypbvk";
    Noise noise(1);
    for (std::size_t i = 0; i < words.size(); ++i) {
      digit_pairs[i] = {kBase64[i % 64], kBase64[i / 64]};
      Word& word = words[i];
      if (i % 2 == 1 && i > 64) {  // Half of all text is a few common words.
        word = words[noise.next() % 64];
        continue;
      }
      word.length = 3 + noise.next() % 8;
      for (char& letter : word.letters) letter = kLetters[noise.next() % kLetters.size()];
      word.letters[word.length - 1] = i % 22 == 0 ? '\n' : ' ';
    }
  }
};
const Tables& tables() {
  static const Tables made;
  return made;
}

void fill_text(Noise& noise, char* out, const char* end) {
  const auto& words = tables().words;
  while (out < end) {
    std::uint64_t bits = noise.next();
#pragma GCC unroll 5
    for (int i = 0; i < 5; ++i, bits >>= 12) {
      const Tables::Word& word = words[bits % 4096];
      std::memcpy(out, &word, sizeof word);
      out += word.length;
    }
  }
}

void fill_base64(Noise& noise, char* out, const char* end) {
  const auto& pairs = tables().digit_pairs;
  for (; out < end; out += 78) {  // Lines of 76 digits, as in MIME.
    for (char* at = out; at < out + 76;) {
      std::uint64_t bits = noise.next();
#pragma GCC unroll 5
      for (int i = 0; i < 5; ++i, bits >>= 12, at += 2) std::memcpy(at, &pairs[bits % 4096], 2);
    }
    out[76] = '\r';
    out[77] = '\n';
  }
}

using Scratch = std::array<char, kSector + kSlack>;

void fill_sector(Content content, std::uint64_t tag, Scratch& sector) {
  Noise noise(tag);
  char* const out = sector.data();
  if (content == Content::kEncrypted) {
    for (std::size_t at = 0; at < kSector; at += 8) {
      const std::uint64_t word = at == 0 ? tag : noise.next();
      std::memcpy(out + at, &word, 8);
    }
    return;
  }
  for (std::size_t i = 0; i < kTagDigits; ++i) out[i] = kBase64[(tag >> (6 * i)) % 64];
  const auto fill = noise.next() % 100 < kTextPercent ? fill_text : fill_base64;
  fill(noise, out + kTagDigits, out + kSector);
}

std::uint64_t read_tag(Content content, const char* sector) {
  std::uint64_t tag = 0;
  if (content == Content::kEncrypted) {
    std::memcpy(&tag, sector, 8);
  } else {
    for (std::size_t i = 0; i < kTagDigits; ++i) tag |= (kBase64.find(sector[i]) % 64) << (6 * i);
  }
  return tag;
}

}  // namespace

void fill_write(Content content, std::uint64_t seed, WriteId id, std::span<char> out) {
  const std::uint64_t key = scramble(seed, kOdd);
  Scratch sector;
  for (std::size_t i = 0; i < out.size() / kSector; ++i) {
    const std::uint64_t name = i / 256 << 56 | static_cast<std::uint64_t>(id) << 8 | i % 256;
    fill_sector(content, scramble(name ^ key, kOdd), sector);
    std::memcpy(out.data() + i * kSector, sector.data(), kSector);
  }
}

std::optional<Origin> identify_sector(std::uint64_t seed, const char* sector) {
  for (const Content content : {Content::kMail, Content::kEncrypted}) {
    const std::uint64_t tag = read_tag(content, sector);
    const std::uint64_t name = scramble(tag, kOddInverse) ^ scramble(seed, kOdd);
    const std::uint64_t position = (name >> 56) * 256 + name % 256;
    if (position >= kMaxWriteSectors) continue;
    Scratch expected;
    fill_sector(content, tag, expected);
    if (std::memcmp(expected.data(), sector, kSector) == 0) {
      return Origin{WriteId{name << 8 >> 16}, static_cast<unsigned>(position)};
    }
  }
  return std::nullopt;
}

bool is_zero_sector(const char* sector) {
  static constexpr std::array<char, kSector> kZeroes{};
  return std::memcmp(sector, kZeroes.data(), kSector) == 0;
}

}  // namespace tidemark::workload
