#include "store/volume.h"

#include "base/rules.h"
#include "base/unfilled.h"
#include "base/zeroes.h"
#include "env/faults.h"
#include "store/record.h"

namespace tidemark::store {
namespace {

constexpr std::size_t kMostBadRuns = 16384;
constexpr std::size_t kMostUnwrittenSums = 1U << 20;
constexpr std::uint64_t kLeastCopiedBytes = 32 * kKiB;
constexpr std::uint64_t kLargestCachePiece = 2 * kMiB;
constexpr std::uint64_t kLongestDataRun = 2 * kSumsInPage;  // In blocks, to bound next_data().

// Less than either is not worth a wait for the device.
constexpr std::size_t kLeastWritesPastCache = 16;
constexpr std::uint64_t kLeastBytesPastCache = 256 * kKiB;

std::span<char> block_in(std::span<char> blocks, std::uint64_t index) {
  return blocks.subspan(index * kBlockBytes, kBlockBytes);
}

ByteView view_of(std::span<const char> bytes) { return {bytes.data(), bytes.size()}; }

bool is_sound(const BlockFacts& facts) {
  return facts.state != BlockState::kBad && facts.state != BlockState::kLost;
}

// Room for the blocks that a read touches: its own buffer, if that is whole blocks.
class Aligned {
 public:
  Aligned(std::uint64_t offset, std::span<char> out) : skip_(offset % kBlockBytes), out_(out) {
    if (skip_ == 0 && out.size() % kBlockBytes == 0) return;
    resize_unfilled(own_, blocks_to_hold(skip_ + out.size()) * kBlockBytes);
  }
  std::span<char> blocks() { return own_.empty() ? out_ : std::span(own_); }
  void deliver() const {
    if (!own_.empty()) own_.copy(out_.data(), out_.size(), skip_);
  }

 private:
  std::uint64_t skip_;
  std::span<char> out_;
  Bytes own_;
};

}  // namespace

Volume::Volume(const env::Clock& clock, Parts parts)
    : id_(parts.id),
      name_(std::move(parts.name)),
      serial_(parts.record.serial()),
      size_(parts.size),
      file_(std::move(parts.file)),
      sums_file_(std::move(parts.sums_file)),
      spare_sums_file_(std::move(parts.spare_sums_file)),
      sums_(clock, sums_file_, spare_sums_file_, std::move(parts.cache), Sum{parts.record.root()},
            parts.record.packed_regions(), std::move(parts.logged),
            {std::bind_front(&Volume::read_raw, this),
             [this] {
               ++tally_->found;
               ++tally_->mended;
             },
             std::bind_front(&Volume::note_gap_in_spare, this)}),
      tally_(std::move(parts.tally)),
      strangers_(std::move(parts.strangers)),
      cut_short_(std::move(parts.cut_short)),
      unread_(Sum::checksum_from(
          std::to_underlying(checksum_of(fmt::format("{}/{}", parts.store_id, serial_))))),
      unplaced_(std::move(parts.unplaced)),
      is_suspect_(parts.record.had_bad_blocks()),
      is_doubted_(parts.record.had_bad_blocks()),
      record_(std::move(parts.record)) {}

void Volume::suspect() {
  is_suspect_ = true;
  is_doubted_ = true;
}

bool Volume::is_in_doubt() const {
  return is_doubted_ || (is_adopted() && (strangers_->is_wary() || record().doubted_passes() > 0));
}

bool Volume::has_whole_spare() const {
  const std::scoped_lock lock(mutex_);
  return spare_sums_file_ && record_.passes_until_spared() == 0;
}

void Volume::note_gap_in_spare() {
  const std::scoped_lock lock(mutex_);
  constexpr std::uint32_t kPasses = 2;  // The first may have begun already.
  if (record_.passes_until_spared() != kPasses) note_news();
  record_.set_passes_until_spared(kPasses);
}

void Volume::end_doubt() {
  is_doubted_ = is_list_full();
  if (is_suspect_) is_doubted_ = true;
}

pb::Checksums Volume::record() const {
  const std::scoped_lock lock(mutex_);
  return record_;
}

void Volume::edit_record(absl::FunctionRef<void(pb::Checksums&)> edit, bool is_news) {
  const std::scoped_lock lock(mutex_);
  edit(record_);
  if (is_news) note_news();
}

void Volume::note_news() {
  has_news_ = true;
  tally_->has_news = true;
}

void Volume::doubt_files() {
  are_files_doubted_ = true;
  is_unsynced_ = true;
  note_news();
}

void Volume::note_lost_from(std::uint64_t offset) {
  edit_record([&](pb::Checksums& record) {
    const std::uint64_t earlier = record.lost_end() == 0 ? UINT64_MAX : record.lost_first();
    record.set_lost_first(std::min(earlier, offset / kBlockBytes));
    record.set_lost_end(blocks_to_hold(size_));
  });
  suspect();
}

Status Volume::check_length() {
  const std::scoped_lock lock(measuring_);
  const std::uint64_t wanted = size_;
  const auto length = file_->size();
  TRY(length);
  if (*length >= wanted || !rule_holds("a-short-file-is-no-hole")) return {};
  doubt_files();
  return restore_length(*length, wanted);
}

Status Volume::restore_length(std::uint64_t length, std::uint64_t wanted) {
  const Result<bool> is_news = record().has_unknown() ? cut_short_.note(length) : false;
  TRY(is_news);
  if (const Status restored = file_->resize(wanted); !restored) {
    // A device may come back whole.
    if (*is_news && file_->size() == length) std::ignore = cut_short_.take_back(length);
    return fail("volume {} has only {} of its {} bytes, as when a device dies: {}", name_, length,
                wanted, restored.error().message);
  }
  note_lost_from(length);
  return {};
}

// A disk that fails everywhere may come back. Marks for all of it would ruin the other copies.
Status Volume::check_readable() {
  const std::uint64_t quarter = size_ / kBlockBytes / 4;
  Bytes content(kBlockBytes, '\0');
  bool has_failed = false;
  for (std::uint64_t part = 1; part < 4 && quarter > 0; ++part) {
    const Status read = read_raw(part * quarter, content);
    if (!read && std::exchange(has_failed, true)) return read;
  }
  return {};
}

std::vector<SumRun> Volume::bad_runs(std::uint64_t from_block, std::size_t max_runs) const {
  const std::scoped_lock lock(mutex_);
  return bad_.within(from_block, UINT64_MAX, max_runs);
}

bool Volume::is_list_full() const {
  const std::scoped_lock lock(mutex_);
  return bad_.size() >= kMostBadRuns;
}

void Volume::list_as_bad(std::uint64_t first, std::uint64_t end, bool is_damage) {
  const std::scoped_lock lock(mutex_);
  if (bad_.size() >= kMostBadRuns && bad_.within(first, end).empty()) {
    suspect();
    return;
  }
  const std::uint64_t added = end - first - bad_.set({first, end});
  if (added == 0) return;
  bad_blocks_ += added;
  tally_->found += added;
  if (is_damage) suspect();
  if (!record_.had_bad_blocks()) note_news();
  record_.set_had_bad_blocks(true);
}

void Volume::unlist(std::uint64_t first, std::uint64_t end) {
  if (bad_blocks_ == 0) return;
  const std::scoped_lock lock(mutex_);
  const std::uint64_t erased = bad_.erase(first, end);
  bad_blocks_ -= erased;
  tally_->mended += erased;
}

env::Range Volume::range_of(std::uint64_t block) const {
  return {block * kBlockBytes, std::min(kBlockBytes, size_ - block * kBlockBytes)};
}

Status Volume::read_raw(std::uint64_t first, std::span<char> out) {
  const std::uint64_t held = std::min<std::uint64_t>(out.size(), size_ - first * kBlockBytes);
  std::ranges::fill(out.subspan(held), '\0');
  std::vector<std::pair<std::uint64_t, Bytes>> pieces;  // Before the read, as they may be written.
  if (has_pieces_) {
    const std::scoped_lock lock(mutex_);
    const auto end = pieces_.lower_bound(first + blocks_to_hold(held));
    for (auto one = pieces_.lower_bound(first); one != end; ++one) pieces.push_back(one->second);
  }
  TRY(file_->read(first * kBlockBytes, out.first(held)));
  for (const auto& [offset, piece] : pieces)
    piece.copy(&out[offset - first * kBlockBytes], piece.size());
  return {};
}

Status Volume::get_expected(std::uint64_t first, std::span<Sum> out, SumTree::Wait wait) {
  TRY(sums_.get(first, out, wait));
  if (std::ranges::count(out, kNoSumYet) == 0) return {};
  const std::scoped_lock lock(mutex_);
  for (Sum& sum : out) {
    if (sum == kNoSumYet && first >= record_.lost_first() && first < record_.lost_end()) {
      sum = kSumLost;
    }
    ++first;
  }
  return {};
}

Result<SumRun> Volume::expected_run(std::uint64_t first, std::uint64_t end) {
  auto run = sums_.run_at(first, end);
  if (!run || run->sum != kNoSumYet) return run;
  const std::scoped_lock lock(mutex_);
  if (first < record_.lost_first()) {
    run->end = std::min(run->end, record_.lost_first());
  } else if (first < record_.lost_end()) {
    *run = {first, std::min(run->end, record_.lost_end()), kSumLost};
  }
  return run;
}

BlockFacts Volume::judge(std::uint64_t block, Sum expected, ByteView content) const {
  using enum BlockState;
  if (expected == kUnsettled) return {kUnknown};
  if (expected != kNoSumYet) {
    if (!expected.has_checksum()) return {kLost};
    if (block_sum(content) != expected.checksum() && rule_holds("check-every-block")) {
      return {kBad, expected.checksum()};
    }
  }
  if (find_mark(id_, block * kBlockBytes, content)) return {kLost};
  if (expected == kNoSumYet) return {kUnknown};
  return {expected.is_adopted() ? kAdopted : kKnown, expected.checksum()};
}

// Nothing has been written there since that mark was made, so `found` is what it stands for.
void Volume::name_what_was_unread(std::uint64_t block, ByteView found, Bytes& content) const {
  const std::uint64_t offset = block * kBlockBytes;
  if (named_by_mark(id_, offset, content) != unread_) return;
  if (const pb::Checksums now = record(); block >= now.lost_first() && block < now.lost_end())
    return;
  const Bytes unread = bad_mark({id_, offset, kBlockBytes}, unread_);
  const Bytes named = bad_mark({id_, offset, kBlockBytes}, name_of(found));
  for (std::uint64_t at = 0; at < kBlockBytes; at += kMarkCellBytes) {
    if (content.compare(at, kMarkCellBytes, unread, at, kMarkCellBytes) == 0) {
      named.copy(&content[at], kMarkCellBytes, at);
    }
  }
}

Result<BlockFacts> Volume::look_again(std::uint64_t block, std::span<char> out,
                                      Unreadable unreadable) {
  const std::scoped_lock lock(changing_);
  const Status status = read_raw(block, out);
  TRY(check_length());
  Sum expected;
  if (const Status got = get_expected(block, {&expected, 1}); !got) {
    if (got.error().code != kPageInDoubt || unreadable != Unreadable::kIsToBeMended) TRY(got);
    expected = kSumLost;
  }
  auto unplaced = unplaced_.read(block, expected.checksum());
  TRY(unplaced);
  if (*unplaced && (!status || block_sum(view_of(out)) != expected.checksum())) {
    if (status) name_what_was_unread(block, view_of(out), **unplaced);
    std::ranges::copy(**unplaced, out.begin());
    list_as_bad(block, block + 1, false);
    return BlockFacts{BlockState::kLost};
  }
  const bool is_unread = !status && expected == kNoSumYet;
  if (!status) {
    if (!env::is_unreadable_place(status.error())) TRY(status);
    TRY(unreadable == Unreadable::kFails ? status : file_->read(0, {}));  // The whole file failed.
    if (!expected.has_checksum()) expected = kSumLost;
  }
  const BlockFacts facts = status || expected == kSumLost
                               ? judge(block, expected, view_of(out))
                               : BlockFacts{BlockState::kBad, expected.checksum()};
  if (is_sound(facts)) {
    unlist(block, block + 1);
    return facts;
  }
  const bool is_damage = facts.state == BlockState::kBad || expected == kSumLost;
  // These checksums may be an old folder's, which is about to be refused, and the file current.
  const bool spares_file =
      expected.is_zeroes() && (has_left_ || (is_adopted() && !tally_->is_in_use));
  if (!spares_file) list_as_bad(block, block + 1, is_damage);
  if (expected.is_zeroes() && (spares_file || write_raw(range_of(block), {}))) {
    std::ranges::fill(out, '\0');
    unlist(block, block + 1);
    return judge(block, expected, view_of(out));
  }
  if (is_unread && unread_blocks_.size() < kMostBadRuns) unread_blocks_.set({block, block + 1});
  if (is_damage) {
    fill_with_mark(id_, block * kBlockBytes, out.first(range_of(block).length),
                   is_unread ? unread_ : facts.sum);
  }
  return facts;
}

Result<std::vector<BlockFacts>> Volume::read_blocks(std::uint64_t first, std::span<char> out,
                                                    Unreadable unreadable) {
  std::vector<Sum> expected(out.size() / kBlockBytes);
  if (!get_expected(first, expected, SumTree::Wait::kNo)) {
    file_->prefetch({first * kBlockBytes, out.size()});  // So that the two waits overlap.
    if (const Status got = get_expected(first, expected); !got) {
      if (got.error().code != kPageInDoubt) TRY(got);
      std::ranges::fill(expected, kSumLost);  // So each block gets a second look.
    }
  }
  const bool is_read = read_raw(first, out).has_value();
  if (std::ranges::count(expected, kNoSumYet) != 0) {
    TRY(check_length());
    TRY(get_expected(first, expected));
  }
  std::vector<BlockFacts> all;
  all.reserve(expected.size());
  for (std::uint64_t index = 0; index < expected.size(); ++index) {
    const std::uint64_t block = first + index;
    const std::span<char> content = block_in(out, index);
    Result<BlockFacts> facts = judge(block, expected[index], view_of(content));
    if (!is_read || !is_sound(*facts) || is_listed(block)) {
      facts = look_again(block, content, unreadable);
    }
    TRY(facts);
    all.push_back(*facts);
  }
  return all;
}

Result<bool> Volume::is_own_unread_mark(std::uint64_t block, ByteView data) {
  if (data != bad_mark({id_, block * kBlockBytes, range_of(block).length}, unread_)) return false;
  const std::scoped_lock lock(changing_);
  Sum expected;
  TRY(get_expected(block, {&expected, 1}));
  return expected == kNoSumYet || !unread_blocks_.within(block, block + 1).empty();
}

bool Volume::is_listed(std::uint64_t block) const {
  if (bad_blocks_ == 0) return false;
  const std::scoped_lock lock(mutex_);
  return !bad_.within(block, block + 1).empty();
}

Status Volume::read(std::uint64_t offset, std::span<char> out, OnBad on_bad) {
  if (out.empty()) return {};
  Aligned aligned(offset, out);
  const auto all =
      read_blocks(offset / kBlockBytes, aligned.blocks(),
                  on_bad == OnBad::kFail ? Unreadable::kIsToBeMended : Unreadable::kIsBad);
  TRY(all);
  const auto bad = std::ranges::find_if_not(*all, is_sound);
  if (bad != all->end() && on_bad == OnBad::kFail) {
    const std::uint64_t block = offset / kBlockBytes + (bad - all->begin());
    return std::unexpected(
        Error{fmt::format("the block at offset {} of volume {} {}", block * kBlockBytes, name_,
                          bad->state == BlockState::kBad ? "fails its checksum" : "is lost"),
              kBadBlock});
  }
  if (bad != all->end()) TRY(check_readable());
  if (on_bad == OnBad::kMark && adopts_while_copied_ && out.size() >= kLeastCopiedBytes &&
      bad == all->end() &&
      std::ranges::count(*all, BlockState::kUnknown, &BlockFacts::state) != 0 &&
      !has_adopted_too_much()) {
    std::ignore = adopt(offset / kBlockBytes, blocks_to_hold(offset + out.size()), false);
  }
  aligned.deliver();
  return {};
}

bool Volume::read_cached(std::uint64_t offset, std::span<char> out) {
  if (out.empty()) return true;
  if (has_pieces_) return false;
  Aligned aligned(offset, out);
  const std::span<char> blocks = aligned.blocks();
  const std::uint64_t first = offset / kBlockBytes;
  std::vector<Sum> expected(blocks.size() / kBlockBytes);
  if (!file_->read_cached(first * kBlockBytes, blocks) ||
      !get_expected(first, expected, SumTree::Wait::kNo)) {
    return false;
  }
  for (std::uint64_t index = 0; index < expected.size(); ++index) {
    const ByteView content = view_of(block_in(blocks, index));
    const bool may_be_cut_short = expected[index] == kNoSumYet && content.back() == '\0';
    if (may_be_cut_short || !is_sound(judge(first + index, expected[index], content))) return false;
  }
  aligned.deliver();
  return true;
}

void Volume::prefetch(std::span<const SumRun> runs) {
  for (const SumRun& run : runs) {
    file_->prefetch({run.first * kBlockBytes, (run.end - run.first) * kBlockBytes});
  }
  sums_.prefetch(runs);
}

// The kernel keeps a piece of its cache that reaches beyond the range.
void Volume::evict(env::Range range) {
  if (range.length == 0) return;
  file_->evict(range);
  for (const std::uint64_t edge : {range.offset, range.offset + range.length - 1}) {
    if (char byte = 0; file_->read_cached(edge, {&byte, 1})) {
      file_->evict({edge - edge % kLargestCachePiece, kLargestCachePiece});
    }
  }
}

Result<std::optional<env::Range>> Volume::next_data(env::Range range) {
  const std::uint64_t range_end = range.offset + range.length;
  const std::uint64_t end = blocks_to_hold(range_end);
  const auto clipped = [&](std::uint64_t from, std::uint64_t to) {
    from = std::max(from, range.offset);
    return env::Range{from, std::min(to, range_end) - from};
  };
  for (std::uint64_t block = range.offset / kBlockBytes; range.length != 0 && block < end;) {
    const auto run = expected_run(block, end);
    TRY(run);
    if (run->sum == kNoSumYet) {
      const auto found = file_->next_data(std::max(block * kBlockBytes, range.offset));
      TRY(found);
      TRY(check_length());
      const auto still = expected_run(block, end);
      TRY(still);
      if (still->sum != kNoSumYet || still->end < run->end) continue;
      const std::uint64_t run_end = std::min(run->end * kBlockBytes, range_end);
      if (*found && (*found)->offset < run_end) {
        return clipped((*found)->offset, std::min((*found)->offset + (*found)->length, run_end));
      }
    } else if (!run->sum.is_zeroes()) {
      std::vector<Sum> next(std::min(end - run->end, kLongestDataRun));
      TRY(get_expected(run->end, next));
      const auto stop =
          std::ranges::find_if(next, [](Sum sum) { return sum.is_zeroes() || sum == kNoSumYet; });
      return clipped(block * kBlockBytes, (run->end + (stop - next.begin())) * kBlockBytes);
    }
    block = run->end;
  }
  return std::nullopt;
}

// Those that it covers whole are replaced whole.
Status Volume::heal_leaves_under(env::Range range) {
  const std::uint64_t first = range.offset / kBlockBytes;
  const std::uint64_t end = blocks_to_hold(range.offset + range.length);
  const std::uint64_t last_leaf = (end - 1) / kSumsInPage * kSumsInPage;
  if (last_leaf <= first) return sums_.heal_leaf_of({first, end});
  TRY(sums_.heal_leaf_of({first, (first / kSumsInPage + 1) * kSumsInPage}));
  return sums_.heal_leaf_of({last_leaf, end});
}

Result<bool> Volume::keep_out_of_place(std::uint64_t block, ByteView data) {
  const std::scoped_lock lock(changing_);
  Sum expected;
  TRY(get_expected(block, {&expected, 1}));
  const auto earlier = unplaced_.read(block, expected.checksum());
  TRY(earlier);
  const std::uint64_t offset = block * kBlockBytes;
  const BlockSum named = named_by_mark(id_, offset, data);
  Bytes found(kBlockBytes, '\0');
  bool is_needed = false;
  if (named != unread_) {
    is_needed =
        *earlier || !read_raw(block, found) || (named != kSumOfZeroes && named == block_sum(found));
  } else if (*earlier) {
    is_needed = named_by_mark(id_, offset, **earlier) == unread_;
  } else {
    is_needed = expected == kNoSumYet || !unread_blocks_.within(block, block + 1).empty();
  }
  if (!is_needed || !rule_holds("leave-a-bad-block-under-its-own-mark")) return false;
  if (!*earlier) TRY(file_->sync());  // No intent will bring back the block's earlier writes.
  TRY(unplaced_.keep(block, data));
  return true;
}

void Volume::encode_intents(const BlockWrite& write, bool is_replayed, Bytes& out) const {
  if (write.is_unplaced) return encode_intent({serial_, write.range, {}, *write.sum}, out);
  if (write.sum) return encode_intent({serial_, write.range, write.data, *write.sum}, out);
  if (is_replayed || !rule_holds("log-the-checksums-of-a-repair")) {
    return encode_intent({serial_, write.range}, out);
  }
  if (write.data.empty()) return encode_intent({serial_, write.range, {}, kKnownZeroes}, out);
  for (std::uint64_t at = 0; at < write.data.size(); at += kBlockBytes) {
    const ByteView block = write.data.substr(at, kBlockBytes);
    encode_intent(
        {serial_, {write.range.offset + at, block.size()}, {}, Sum::known(block_sum(block))}, out);
  }
}

Status Volume::keep_strangers(env::Range range, ByteView data) {
  if (!is_adopted() || (!strangers_->is_wary() && record().doubted_passes() == 0)) return {};
  return strangers_->keep(*file_, sums_, size_, range, data);
}

Status Volume::write_raw(env::Range range, ByteView data) {
  TRY(check_length());  // A write would make the file long again, and a device would seem full.
  TRY(keep_strangers(range, data));
  const Status status = data.empty() ? file_->zero(range) : file_->write(range.offset, data);
  tally_->dirty_bytes += data.size();
  dirty_bytes_ += data.size();
  is_unsynced_ = true;
  note_news();
  return status;
}

// The pages go first: a direct write would wait for a dirty neighbour in the cache.
Status Volume::carry_out(std::span<const BlockWrite> writes, Route route) {
  // Never the last block, which would hide that the file was cut short meanwhile.
  const auto is_page = [size = size()](const BlockWrite& write) {
    return !write.sum && !write.data.empty() && write.data.size() % kBlockBytes == 0 &&
           write.range.offset + write.range.length < size;
  };
  std::vector<env::Write> pages;
  std::uint64_t bytes = 0;
  for (const BlockWrite& write : writes) {
    if (route != Route::kPastCache || !is_page(write)) continue;
    pages.push_back({write.range.offset, write.data});
    bytes += write.data.size();
  }
  const bool are_together = pages.size() >= kLeastWritesPastCache || bytes >= kLeastBytesPastCache;
  if (are_together) TRY(carry_out_pages(pages));
  for (const BlockWrite& write : writes) {
    if (!are_together || !is_page(write)) TRY(carry_out_one(write));
  }
  return {};
}

Status Volume::carry_out_pages(std::span<const env::Write> pages) {
  const std::scoped_lock lock(changing_);
  TRY(check_length());
  for (const auto& [offset, data] : pages) TRY(keep_strangers({offset, data.size()}, data));
  const Status status = file_->write_scattered(pages);
  is_unsynced_ = true;
  note_news();
  for (const auto& [offset, data] : pages) {
    const SumRun run{offset / kBlockBytes, blocks_to_hold(offset + data.size()), kUnsettled};
    unread_blocks_.erase(run.first, run.end);
    status ? note_written({{offset, data.size()}, data}) : sums_.set(run);
  }
  TRY(status);
  return check_length();
}

Status Volume::carry_out_one(const BlockWrite& write) {
  const std::uint64_t first = write.range.offset / kBlockBytes;
  const std::uint64_t end = blocks_to_hold(write.range.offset + write.range.length);
  const std::scoped_lock lock(changing_);
  unread_blocks_.erase(first, end);
  if (write.is_unplaced) {
    sums_.set({first, end, *write.sum});
    note_news();
    list_as_bad(first, end, false);
    unplaced_.forget(first, end, write.sum->checksum());
    return {};
  }
  const bool is_hole = write.sum && write.sum->is_zeroes();
  if (Status status = write_raw(write.range, is_hole ? ByteView() : write.data); !status) {
    if (!write.sum) sums_.set({first, end, kUnsettled});  // Some of it may have been written.
    return status;
  }
  note_written(write);
  return {};
}

void Volume::note_written(const BlockWrite& write) {
  const std::uint64_t first = write.range.offset / kBlockBytes;
  const std::uint64_t end = blocks_to_hold(write.range.offset + write.range.length);
  unplaced_.forget(first, end, std::nullopt);
  if (write.data.empty()) {
    sums_.set({first, end, kKnownZeroes});
    return unlist(first, end);
  }
  for (std::uint64_t block = first; block < end; ++block) {
    const ByteView data = write.data.substr((block - first) * kBlockBytes, kBlockBytes);
    const Sum sum = write.sum ? *write.sum : Sum::known(block_sum(data));
    sums_.set({block, block + 1, sum});
    if (find_mark(id_, std::max(block * kBlockBytes, write.range.offset), data)) {
      list_as_bad(block, block + 1, false);
    } else {
      unlist(block, block + 1);
    }
  }
  if (write.sum && write.sum->is_zeroes()) return;
  edit_record([&](pb::Checksums& record) { record.set_watched_block(end - 1); });
}

Status Volume::redo(std::span<const Intent> intents) {
  SumRuns replaced;
  std::multimap<std::uint64_t, Intent> pieces;  // By block, in order.
  for (const Intent& intent : intents) {
    const auto [offset, length] = intent.range;
    if (length == 0 || !Extent{id_, offset, length}.lies_within(size_)) continue;
    const std::uint64_t first = offset / kBlockBytes;
    const std::uint64_t end = blocks_to_hold(offset + length);
    is_unsynced_ = true;
    note_news();
    if (intent.piece.empty()) {
      replaced.set({first, end, intent.sum});
      pieces.erase(pieces.lower_bound(first), pieces.lower_bound(end));
    } else if (length == range_of(first).length ||
               std::ranges::count(replaced.within(first, end), kUnsettled, &SumRun::sum) == 0) {
      replaced.erase(first, end);
      pieces.emplace(first, intent);
    }
  }
  for (const SumRun& run : replaced.all()) sums_.set(run);
  // The rest of each block is not written, so it must still match a checksum from before the crash.
  for (const auto& [block, intent] : pieces) {
    Bytes held(range_of(block).length, '\0');
    if (is_adopted() &&
        (pieces_.contains(block) || !file_->read(block * kBlockBytes, held) || !is_zeroes(held))) {
      const std::scoped_lock lock(mutex_);
      pieces_.emplace(block, std::pair(intent.range.offset, Bytes(intent.piece)));
      has_pieces_ = true;
    } else {
      const Status status = write_raw(intent.range, intent.piece);
      if (!status && status.error().code == ENOSPC) continue;  // Nor was it written then.
      TRY(status);
    }
    sums_.set({block, block + 1, intent.sum});
    if (!rule_holds("partial-write-blesses-nothing")) sums_.set({block, block + 1, kUnsettled});
  }
  sums_.forget_guesses();  // They did not know which blocks have changed.
  return {};
}

// Only this thread changes them.
Status Volume::write_pieces() {
  if (!has_pieces_) return {};
  const std::scoped_lock changing(changing_);
  for (const auto& [block, piece] : pieces_) {
    TRY(write_raw({piece.first, piece.second.size()}, piece.second));
  }
  const std::scoped_lock lock(mutex_);
  pieces_.clear();
  has_pieces_ = false;
  return {};
}

void Volume::write_back(bool is_hurried) {
  const std::uint64_t bytes = dirty_bytes_.exchange(0);
  tally_->dirty_bytes -= bytes;
  if (bytes == 0) return;
  if (!is_hurried) return file_->start_writeback();
  if (!file_->sync()) doubt_files();
}

Result<bool> Volume::put_back(std::uint64_t block, ByteView data) {
  const std::scoped_lock lock(changing_);
  Sum expected;
  TRY(get_expected(block, {&expected, 1}));
  if (has_left_ || data.size() != range_of(block).length || !expected.has_checksum() ||
      (block_sum(data) != expected.checksum() && rule_holds("put-back-only-the-expected"))) {
    return false;
  }
  TRY(write_raw(range_of(block), expected.is_zeroes() ? ByteView() : data));
  if (!find_mark(id_, block * kBlockBytes, data)) unlist(block, block + 1);
  return true;
}

bool Volume::has_adopted_too_much() { return sums_.unwritten_runs() > kMostUnwrittenSums; }

Status Volume::adopt(std::uint64_t first, std::uint64_t end, bool also_unsettled) {
  const std::scoped_lock lock(changing_);
  std::vector<Sum> expected(end - first);
  Bytes content(expected.size() * kBlockBytes, '\0');
  const bool is_read = read_raw(first, content).has_value();
  TRY(check_length());
  TRY(get_expected(first, expected));
  for (std::uint64_t index = 0; index < expected.size(); ++index) {
    if (expected[index] != kNoSumYet && (expected[index] != kUnsettled || !also_unsettled))
      continue;
    const std::uint64_t block = first + index;
    if (!is_read && !read_raw(block, block_in(content, index))) continue;
    const Sum sum = Sum::adopted(block_sum(view_of(block_in(content, index))));
    is_unsynced_ = true;  // Whoever wrote it may not have synced.
    sums_.set({block, block + 1, sum});
    edit_record([&](pb::Checksums& record) {
      if (!record.has_watched_block() && !sum.is_zeroes()) record.set_watched_block(block);
    });
  }
  return {};
}

Result<std::uint64_t> Volume::pass_without_reading(std::uint64_t first, std::uint64_t end) {
  const std::scoped_lock lock(changing_);
  const auto data = file_->next_data(first * kBlockBytes);
  TRY(check_length());
  const auto run = expected_run(first, end);
  TRY(run);
  if (run->sum == kSumLost) {
    list_as_bad(first, run->end, true);
    return run->end;
  }
  if (run->sum != kNoSumYet && !run->sum.is_zeroes()) return first;
  TRY(data);
  end = *data ? std::min(run->end, (*data)->offset / kBlockBytes) : run->end;
  if (run->sum == kNoSumYet && first < end) {
    sums_.set({first, end, Sum::adopted(kSumOfZeroes)});
    is_unsynced_ = true;
    note_news();
  }
  unlist(first, end);
  return end;
}

std::optional<Volume::Frozen> Volume::freeze() {
  // The record first: it must not claim progress whose checksums come later.
  const bool had_news = has_news_.exchange(false);
  Frozen frozen{record()};
  const bool has_sums = sums_.freeze();
  frozen.are_files_doubted = are_files_doubted_.exchange(false);
  frozen.is_file_unsynced = is_unsynced_.exchange(false);
  if (!had_news && !has_sums && !frozen.is_file_unsynced) return std::nullopt;
  return frozen;
}

}  // namespace tidemark::store
