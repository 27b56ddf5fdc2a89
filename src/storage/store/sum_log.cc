#include "store/sum_log.h"

#include <xxhash.h>

#include <ranges>

#include "base/rules.h"
#include "env/bad_sectors.h"
#include "store/sum_tree.h"
#include "store/volumes.h"

namespace tidemark::store {
namespace {

// So that overwriting what a volume already has goes on when the disk is full.
constexpr std::uint64_t kReservedBytes = 64 * kKiB;
constexpr std::uint64_t kPagesInRead = 256;
constexpr std::uint64_t kLongestEntry = (1ULL << 28) - 1;  // In blocks.

// With no blocks, `sum` is the serial of the volume that the next entries are of, or else zero.
struct Entry {
  std::uint64_t first : 36 = 0;
  std::uint64_t blocks : 28 = 0;
  Sum sum;
};

struct Page {
  std::uint64_t previous = 0;  // Its hash.
  std::uint64_t serial = 0;    // Of the first entries.
  std::array<Entry, kBlockBytes / sizeof(Entry) - 1> entries;
};
static_assert(sizeof(Page) == kBlockBytes && kMostBlocks == 1ULL << 36);

std::uint64_t hash_of(const Page& page) { return XXH3_64bits(&page, sizeof page); }

std::span<char> bytes_of(std::span<Page> pages) {
  return {reinterpret_cast<char*>(pages.data()), pages.size_bytes()};
}

std::string name_of(std::uint64_t generation, std::size_t twin) {
  return fmt::format("log-{}{}", generation % 2, "ab"[twin]);
}

std::vector<Page> pages_of(const SumLog::RunsBySerial& all) {
  std::vector<Page> pages;
  std::span<Entry> room;
  for (const auto& [serial, runs] : all) {
    if (!runs.empty() && !room.empty()) {
      room.front().sum.bits = serial;
      room = room.subspan(1);
    }
    for (const SumRun& run : runs) {
      for (std::uint64_t at = run.first; at < run.end; at += kLongestEntry) {
        if (room.empty()) room = pages.emplace_back(Page{.serial = serial}).entries;
        room.front() = {at, std::min(run.end - at, kLongestEntry), run.sum};
        room = room.subspan(1);
      }
    }
  }
  return pages;
}

// Volume by volume, which keeps each in the processor's cache.
void replay(std::span<const Page> pages, std::map<std::uint64_t, SumRuns>& logged) {
  for (auto& [wanted, runs] : logged) {
    for (const Page& page : pages) {
      for (std::uint64_t serial = page.serial; const Entry& entry : page.entries) {
        if (entry.blocks == 0) serial = entry.sum.bits;
        if (serial != wanted || entry.blocks == 0) continue;
        const SumRun run{entry.first, std::uint64_t{entry.first} + entry.blocks, entry.sum};
        run.sum == kMerged ? runs.erase(run.first, run.end) : runs.set(run);
      }
    }
  }
}

}  // namespace

std::vector<std::string> SumLog::file_names() {
  return {name_of(0, 0), name_of(0, 1), name_of(1, 0), name_of(1, 1)};
}

Status SumLog::open_pair(std::uint64_t generation) {
  Twins& twins = pairs_[generation % 2];
  bool has_opened = false;
  Twins opened = twins;
  for (std::size_t twin = 0; twin < opened.size(); ++twin) {
    if (opened[twin] && opened[twin]->standing() == env::Standing::kInPlace) continue;
    auto file = disk_.open(fmt::format("{}/{}", folder_, name_of(generation, twin)),
                           env::OpenMode::kCreate);
    TRY(file);
    opened[twin] = std::move(*file);
    std::ignore = opened[twin]->allocate({0, kReservedBytes});
    has_opened = true;
  }
  if (has_opened) TRY(as_final(disk_.sync_folder(folder_)));
  twins = opened;
  return {};
}

Result<SumLog::Recovered> SumLog::recover(const pb::SumLogPlace& place) {
  place_ = place;
  // A full disk must not keep the store of an earlier release shut.
  std::ignore = open_pair(place.generation() + 1);
  const Status opened = open_pair(place.generation());
  Recovered found;
  if (place.pages() == 0) return found;
  TRY(opened);

  const Twins& twins = pairs_[place.generation() % 2];
  std::vector<Page> pages(place.pages());
  for (std::uint64_t at = 0; at < pages.size(); at += kPagesInRead) {
    const auto part = std::span(pages).subspan(at, std::min(kPagesInRead, pages.size() - at));
    std::ignore = twins[0]->read(at * sizeof(Page), bytes_of(part));  // The hashes tell.
  }
  std::uint64_t first = pages.size();  // All from here on are sound.
  for (std::uint64_t hash = place.hash(); first > 0; hash = pages[--first].previous) {
    Page& page = pages[first - 1];
    bool was_unreadable = false;
    std::size_t twin = 0;
    for (; twin < twins.size() && hash_of(page) != hash; ++twin) {
      const auto is_read =
          env::read_unless_bad(*twins[twin], (first - 1) * sizeof page, bytes_of({&page, 1}));
      TRY(is_read);
      was_unreadable |= !*is_read;
    }
    if (hash_of(page) == hash) {
      found.mended_pages += twin == twins.size() ? 1 : 0;
      continue;
    }
    if (!was_unreadable) break;
    return std::unexpected(
        Error{fmt::format("neither checksums/{} nor {} can be read at offset {}. If that stays so, "
                          "delete both: the volumes must then come from another copy",
                          name_of(place.generation(), 0), name_of(place.generation(), 1),
                          (first - 1) * sizeof page),
              EIO});
  }
  found.has_lost = first > 0;
  for (const std::uint64_t serial : place.serials()) {
    SumRuns& runs = found.logged[serial];
    if (found.has_lost) runs.set({0, kMostBlocks, kSumLost});
  }
  replay(std::span(pages).subspan(first), found.logged);
  return found;
}

bool SumLog::is_stale(std::uint64_t runs) const {
  const auto is_astray = [](const auto& file) {
    return !file || file->standing() != env::Standing::kInPlace;
  };
  // A start reads all of it.
  return !is_own_ ||
         place_.pages() * sizeof(Page) > 2 * runs * sizeof(Entry) + kReservedBytes / 2 ||
         std::ranges::any_of(pairs_[place_.generation() % 2], is_astray);
}

Result<pb::SumLogPlace> SumLog::append(const RunsBySerial& runs) { return write(place_, runs); }

Result<pb::SumLogPlace> SumLog::begin_generation(const RunsBySerial& runs) {
  pb::SumLogPlace place;
  place.set_generation(place_.generation() + 1);
  if (runs.empty()) return place;
  TRY(as_passing(open_pair(place.generation())));
  return write(std::move(place), runs);
}

Result<pb::SumLogPlace> SumLog::write(pb::SumLogPlace place, const RunsBySerial& runs) {
  std::vector<Page> pages = pages_of(runs);
  if (pages.empty()) return place;
  for (Page& page : pages) {
    page.previous = place.hash();
    place.set_hash(hash_of(page));
  }
  const std::span<char> bytes = bytes_of(pages);
  const Twins& twins = pairs_[place.generation() % 2];
  for (const auto& file : twins) {
    TRY(as_passing(file->write(place.pages() * sizeof(Page), {bytes.data(), bytes.size()})));
    file->start_writeback();
  }
  for (const auto& file : twins) {
    if (rule_holds("sync-the-log-of-checksums")) TRY(as_final(file->sync()));
  }
  place.set_pages(place.pages() + pages.size());
  return place;
}

void SumLog::take_place(const pb::SumLogPlace& place) {
  if (place.generation() != place_.generation()) is_own_ = place.pages() != 0;
  place_ = place;
}

}  // namespace tidemark::store
