// What the load writes. Every sector is a function of the seed, its write's id and its position
// in that write, and opens with those in scrambled form. So a sector names the write that made
// it, can be verified alone, and repeats no other.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

namespace tidemark::workload {

constexpr std::size_t kSector = 512;
constexpr unsigned kMaxWriteSectors = 2048;

enum class Content { kMail, kEncrypted };
enum class WriteId : std::uint64_t { kNone = 0 };  // 48 bits: see record.h.

struct Origin {
  WriteId write;
  unsigned sector;  // Counted from the start of the write.
};

// `out` is whole sectors, kMaxWriteSectors at most.
void fill_write(Content content, std::uint64_t seed, WriteId id, std::span<char> out);

// Empty unless all kSector bytes are just what some write would hold.
std::optional<Origin> identify_sector(std::uint64_t seed, const char* sector);

bool is_zero_sector(const char* sector);

}  // namespace tidemark::workload
