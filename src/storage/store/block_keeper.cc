#include "store/block_keeper.h"

#include "base/zeroes.h"
#include "store/displaced.h"

namespace tidemark::store {
namespace {

constexpr Nanos kWarningInterval = 1min;
constexpr int kJournalLookUpsInTurn = 4096;

struct AtRest {
  Bytes content;
  std::vector<BlockFacts> facts;
};

Result<AtRest> read_at_rest(const Volumes& volumes, const Extent& extent) {
  const auto volume = volumes.holder_of(extent);
  TRY(volume);
  if (whole_blocks(extent, (*volume)->size()) != extent) {
    return fail("{} bytes at offset {} are not whole blocks", extent.length, extent.offset);
  }
  Bytes content(blocks_to_hold(extent.length) * kBlockBytes, '\0');
  auto facts = (*volume)->read_blocks(extent.offset / kBlockBytes, content,
                                      Volume::Unreadable::kIsToBeMended);
  TRY(facts);
  content.resize(extent.length);
  return AtRest{std::move(content), std::move(*facts)};
}

bool is_unvouched(const BlockFacts& facts) {
  return facts.state == BlockState::kAdopted || facts.state == BlockState::kUnknown;
}

// By the checksums alone.
bool is_all_vouched(const Volumes& volumes, const Extent& extent) {
  const auto volume = volumes.holder_of(extent);
  const std::uint64_t first = extent.offset / kBlockBytes;
  std::vector<Sum> sums(blocks_to_hold(extent.end()) - first);
  return volume && (*volume)->sums().get(first, sums) &&
         std::ranges::all_of(sums, [](Sum sum) { return sum.has_checksum() && !sum.is_adopted(); });
}

// Fills those of `found` that are empty.
void take_wanted(ByteView content, std::span<const BlockSum> wanted, std::vector<Bytes>& found) {
  for (std::size_t index = 0; index < found.size(); ++index) {
    const ByteView block = content.substr(index * kBlockBytes, kBlockBytes);
    if (found[index].empty() && block_sum(block) == wanted[index]) found[index] = block;
  }
}

}  // namespace

BlockKeeper::BlockKeeper(env::Env env, Host& host, std::string folder,
                         std::shared_ptr<Volumes> volumes, Hooks hooks)
    : env_(env),
      host_(host),
      folder_(std::move(folder)),
      volumes_(std::move(volumes)),
      hooks_(std::move(hooks)),
      scrubber_(env, volumes_,
                {hooks_.has_replayed, hooks_.awaits_unjudged_replay, hooks_.last_write,
                 [this] { host_.wake(); }}),
      worker_(env.loop.worker("blocks", env::Priority::kBackground)),
      refresher_(env, *worker_, folder_, volumes_) {}

void BlockKeeper::set_on_bad(Callback<> on_bad) {
  on_bad_ = on_bad ? std::make_shared<Callback<>>(std::move(on_bad)) : nullptr;
}

void BlockKeeper::announce() {
  const std::uint64_t found = volumes_->tally().found;
  if (std::exchange(announced_, found) == found) return;
  if (const Nanos now = env_.clock.steady(); now >= next_warning_) {
    next_warning_ = now + kWarningInterval;
    env_.log.warn(
        "{}: {} bad blocks found since the start, {} mended; if this recurs, replace the disk",
        folder_, found, volumes_->tally().mended.load());
  }
  env_.loop.post(lifetime_.guard([this] {
    if (const auto on_bad = on_bad_) (*on_bad)();
  }));
}

std::vector<Extent> BlockKeeper::bad(VolumeId from_volume, std::uint64_t from_offset,
                                     std::size_t max_runs) const {
  std::vector<Extent> runs;
  for (const auto& [id, volume] : volumes_->table()) {
    if (id < from_volume || (id == from_volume && from_offset >= volume->size())) continue;
    const std::uint64_t first = id == from_volume ? from_offset / kBlockBytes : 0;
    for (const SumRun& run : volume->bad_runs(first, max_runs - runs.size())) {
      runs.push_back(whole_blocks(
          {id, run.first * kBlockBytes, (run.end - run.first) * kBlockBytes}, volume->size()));
    }
  }
  return runs;
}

BlockCounts BlockKeeper::counts() const {
  BlockCounts counts{.found = volumes_->tally().found,
                     .mended = volumes_->tally().mended,
                     .scrubbed_bytes = scrubber_.scrubbed_bytes()};
  Nanos oldest = env_.clock.wall();
  for (const auto& [id, volume] : volumes_->present()) {
    const pb::Checksums record = volume->record();
    counts.bad += volume->bad_blocks();
    if (record.has_unknown()) {
      counts.unknown_bytes += volume->size() - record.scrub_next() * kBlockBytes;
    }
    oldest = std::min(oldest, Nanos(record.scrubbed_at()));
  }
  const bool is_behind = env_.clock.wall() - oldest > kScrubPeriod;
  if (counts.unknown_bytes == 0 || is_behind) counts.last_scrub = oldest;
  return counts;
}

void BlockKeeper::inspect(const Extent& extent, Callback<Result<std::vector<BlockFacts>>> done) {
  worker_->compute(
      [volumes = volumes_, extent]() -> Result<std::vector<BlockFacts>> {
        auto at_rest = read_at_rest(*volumes, extent);
        TRY(at_rest);
        return std::move(at_rest->facts);
      },
      [this, done = std::move(done)](auto facts) mutable {
        host_.wake();
        done(std::move(facts));
      });
}

void BlockKeeper::find(const Extent& extent, std::vector<BlockSum> wanted,
                       Callback<Result<std::vector<Bytes>>> done) {
  const auto look_at_rest = [&disk = env_.disk, folder = folder_, volumes = volumes_, extent,
                             wanted]() -> Result<std::vector<Bytes>> {
    const auto volume = volumes->holder_of(extent);
    TRY(volume);
    auto at_rest = read_at_rest(*volumes, extent);
    TRY(at_rest);
    if (wanted.size() != at_rest->facts.size()) return fail("each block needs one checksum");
    std::vector<Bytes> found(wanted.size());
    take_wanted(at_rest->content, wanted, found);
    // This copy may have lost only its checksums, or kept a mark out of the block's place. The
    // caller's checksums decide just as well.
    for (std::size_t index = 0; index < found.size(); ++index) {
      if (at_rest->facts[index].state != BlockState::kLost) continue;
      const std::uint64_t at = index * kBlockBytes;
      Bytes block(std::min(kBlockBytes, extent.length - at), '\0');
      if ((*volume)->file().read(extent.offset + at, block) && name_of(block) == wanted[index]) {
        found[index] = std::move(block);
      }
    }
    const auto kept =
        read_displaced(disk, folder, (*volume)->name(), {extent.offset, extent.length});
    if (kept) take_wanted(*kept, wanted, found);
    return found;
  };
  worker_->compute(look_at_rest, [this, extent, wanted, done = std::move(done)](
                                     Result<std::vector<Bytes>> found) mutable {
    host_.wake();
    if (!found || std::ranges::none_of(*found, &Bytes::empty)) return done(std::move(found));
    hooks_.read_newest(extent, [wanted = std::move(wanted), found = std::move(*found),
                                done = std::move(done)](const Result<Bytes>& newest) mutable {
      if (newest) take_wanted(*newest, wanted, found);
      done(std::move(found));
    });
  });
}

void BlockKeeper::put_back(VolumeId volume, std::uint64_t offset, std::vector<Bytes> blocks,
                           Callback<Result<std::size_t>> done) {
  worker_->compute(
      [volumes = volumes_, volume, offset, blocks = std::move(blocks)]() -> Result<std::size_t> {
        if (offset % kBlockBytes != 0) return fail("no block begins at offset {}", offset);
        std::size_t taken = 0;
        for (std::size_t index = 0; index < blocks.size(); ++index) {
          if (blocks[index].empty()) continue;
          const auto holder = volumes->holder_of({volume, offset, index * kBlockBytes + 1});
          TRY(holder);
          const auto is_taken = (*holder)->put_back(offset / kBlockBytes + index, blocks[index]);
          TRY(is_taken);
          taken += *is_taken ? 1 : 0;
        }
        return taken;
      },
      [this, done = std::move(done)](auto taken) mutable {
        host_.wake();
        done(std::move(taken));
      });
}

void BlockKeeper::digests(std::vector<DigestPage> pages,
                          Callback<Result<std::vector<DigestPage>>> done) {
  std::vector<Cover> covers;
  for (int look_ups = 0; covers.size() < pages.size() && look_ups < kJournalLookUpsInTurn;) {
    covers.emplace_back(pages[covers.size()], [&](const Extent& rest) {
      ++look_ups;
      return hooks_.first_in_journal(rest);
    });
  }
  pages.resize(covers.size());
  auto fill = [below = hooks_.below_journal(), pages = std::move(pages),
               covers = std::move(covers)]() mutable -> Result<std::vector<DigestPage>> {
    TRY(below->fill_digests(pages));
    for (std::size_t index = 0; index < pages.size(); ++index) covers[index].lay_over(pages[index]);
    return std::move(pages);
  };
  worker_->compute(std::move(fill), std::move(done));
}

void BlockKeeper::list_unvouched(std::vector<Extent> extents,
                                 Callback<Result<std::vector<FoundBlock>>> done) {
  auto list = [volumes = volumes_,
               extents = std::move(extents)]() -> Result<std::vector<FoundBlock>> {
    std::vector<FoundBlock> found;
    for (const Extent& extent : extents) {
      if (is_all_vouched(*volumes, extent)) continue;
      const auto at_rest =
          read_at_rest(*volumes, whole_blocks(extent, volumes->size(extent.volume).value_or(0)));
      TRY(at_rest);
      for (std::uint64_t at = 0; at < at_rest->content.size(); at += kBlockBytes) {
        if (!is_unvouched(at_rest->facts[at / kBlockBytes])) continue;
        found.push_back({extent.volume, extent.offset + at,
                         block_sum(ByteView(at_rest->content).substr(at, kBlockBytes))});
      }
    }
    return found;
  };
  worker_->compute(std::move(list), std::move(done));
}

void BlockKeeper::keep_rivals_of(std::vector<FoundBlock> theirs, Callback<Status> done) {
  auto keep = [&disk = env_.disk, folder = folder_, volumes = volumes_,
               theirs = std::move(theirs)]() -> Status {
    std::map<std::string, Contents> rivals;
    for (const auto& [id, offset, sum] : theirs) {
      const auto volume = volumes->holder_of({id, offset, 1});
      TRY(volume);
      const Extent block = whole_blocks({id, offset, 1}, (*volume)->size());
      auto own = read_at_rest(*volumes, block);
      TRY(own);
      if (is_unvouched(own->facts.front()) && !is_zeroes(own->content) &&
          block_sum(own->content) != sum) {
        rivals[(*volume)->name()].emplace(block.offset, std::move(own->content));
      }
    }
    for (const auto& [volume, blocks] : rivals) TRY(keep_replaced(disk, folder, volume, blocks));
    return {};
  };
  worker_->compute(std::move(keep), std::move(done));
}

}  // namespace tidemark::store
