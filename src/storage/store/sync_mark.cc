#include "store/sync_mark.h"

#include <algorithm>
#include <cstring>

#include "env/bad_sectors.h"
#include "env/whole_file.h"
#include "store/record.h"
#include "store/ring.h"

namespace tidemark::store {
namespace {

using env::kSectorBytes;

constexpr std::uint64_t kPlaces = 2;
constexpr std::uint64_t kCopies = 2;

struct Word {
  std::uint64_t key = 0;
  Lsn durable{};
  Checksum seal{};
};

Word word_of(std::uint64_t key, Lsn durable) {
  Word word{key, durable};
  word.seal = checksum_of({reinterpret_cast<const char*>(&word), offsetof(Word, seal)});
  return word;
}

Bytes sectors_with(const Word& word, std::uint64_t count) {
  Bytes sectors(count * kSectorBytes, '\0');
  for (std::uint64_t at = 0; at < sectors.size(); at += kSectorBytes) {
    std::memcpy(&sectors[at], &word, sizeof word);
  }
  return sectors;
}

std::uint64_t offset_of(std::uint64_t place, std::uint64_t copy) {
  return (place * kCopies + copy) * kSectorBytes;
}

// None if the sector is bad.
Result<std::optional<Word>> read_word(env::File& file, std::uint64_t offset) {
  Word word;
  const auto is_read =
      env::read_unless_bad(file, offset, {reinterpret_cast<char*>(&word), sizeof word});
  TRY(is_read);
  if (!*is_read || word.seal != word_of(word.key, word.durable).seal) return std::nullopt;
  return word;
}

}  // namespace

Result<SyncMark> SyncMark::open(env::Disk& disk, const std::string& path) {
  const Bytes blank = sectors_with(word_of(0, Lsn{}), kPlaces * kCopies);
  auto file = disk.open(path, env::OpenMode::kDirect);
  if (!file && file.error().code != ENOENT) TRY(file);
  const Result<std::uint64_t> size = file ? (*file)->size() : 0;
  TRY(size);
  if (*size < blank.size()) {
    TRY(env::replace_file(disk, path, blank));
    file = disk.open(path, env::OpenMode::kDirect);
    TRY(file);
  }
  return SyncMark(*file, path);
}

Status SyncMark::vouch_for(std::uint64_t key, Lsn durable) {
  TRY(as_repeatable(
      file_->write(offset_of(next_place_, 0), sectors_with(word_of(key, durable), kCopies))));
  next_place_ = (next_place_ + 1) % kPlaces;
  return file_->sync();
}

Result<SyncMark::Testimony> SyncMark::read(std::uint64_t key) const {
  Testimony found;
  for (std::uint64_t place = 0; place < kPlaces; ++place) {
    bool has_word = false;
    for (std::uint64_t copy = 0; copy < kCopies; ++copy) {
      const auto word = read_word(*file_, offset_of(place, copy));
      TRY(word);
      if (!*word) continue;
      has_word = true;
      found.sound_copy[place] = copy;
      if ((*word)->key == key) found.durable = std::max(found.durable, (*word)->durable);
    }
    if (!has_word) ++found.gaps;
  }
  return found;
}

// Also what seems sound, since after a failed sync a cache may show bytes that the disk lacks.
Status SyncMark::renew(std::uint64_t key, const Testimony& found) {
  const Bytes sector = sectors_with(word_of(key, found.durable), 1);
  for (std::uint64_t step = 1; step <= kCopies; ++step) {
    for (std::uint64_t place = 0; place < kPlaces; ++place) {
      TRY(file_->write(offset_of(place, (found.sound_copy[place] + step) % kCopies), sector));
    }
    TRY(file_->sync());
  }
  return {};
}

}  // namespace tidemark::store
