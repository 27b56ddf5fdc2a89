#include "backlog/spool.h"

#include <algorithm>

#include "base/rules.h"

namespace tidemark::backlog {
namespace {

constexpr std::size_t kMaxEntries = 1U << 17U;  // Over a day of cuts, in 15 MB of memory.
constexpr std::uint64_t kBytesInRead = 4 * kMiB;
constexpr Nanos kRefusalPause = 1s;

// A quarter of what the disk could spare stays free, and room to apply a whole journal.
std::uint64_t room_for(std::uint64_t free, std::uint64_t held, std::uint64_t journal_bytes) {
  return free - std::min(free, held / 3 + journal_bytes);
}

}  // namespace

Spool::Spool(env::Env env, store::Store& store, std::shared_ptr<SpoolFiles> files,
             const std::deque<SpoolEntry>& found, std::uint64_t max_bytes)
    : env_(env),
      store_(store),
      files_(std::move(files)),
      max_bytes_(max_bytes),
      writer_(env.loop.worker("spool", env::Priority::kLeisurely)),
      reader_(env.loop.worker("unspool", env::Priority::kBackground)) {
  for (const SpoolEntry& entry : found) {
    if (!store.has_in_history({entry.incarnation, entry.end}) &&
        rule_holds("spool-is-of-this-history")) {
      break;
    }
    if (entry.cut.cut.number != 0) recovered_cuts_.emplace_back(entry.end, entry.cut);
    // What lies wholly after the checkpoint may never have been synced, and the journal has it.
    if (entry.begin >= store.scheduled() && entry.end > store.scheduled()) continue;
    if (!empty() && entry.slot != entries_.back().slot + 1) continue;
    entries_.push_back(entry);
    last_cut_number_ = std::max(last_cut_number_, entry.cut.cut.number);
  }
  const SpoolEntry next = empty() ? SpoolEntry{} : entries_.back().next();
  writer_->run([files = files_, next] { files->free_from(next); }, {});
  store_.add_observer(files_, store.scheduled());
}

std::uint64_t Spool::disk_bytes() const {
  if (entries_.empty()) return 0;
  return entries_.back().next().stored.offset - entries_.front().stored.offset +
         entries_.size() * SpoolFiles::kEntryBytes;
}

std::deque<SpoolEntry>::const_iterator Spool::entry_after(Lsn lsn) const {
  return std::ranges::upper_bound(entries_, lsn, {}, &SpoolEntry::end);
}

std::uint64_t Spool::data_bytes_after(Lsn lsn) const {
  const auto first = entry_after(lsn);
  const std::uint64_t inherited =
      legacy_ ? legacy_->end() - std::clamp(lsn, legacy_->begin(), legacy_->end()) : 0;
  if (first == entries_.end()) return inherited;
  return inherited + entries_.back().next().data_bytes_before - first->next().data_bytes_before +
         std::min(first->data_bytes, first->end - lsn);
}

bool Spool::may_append(Lsn from) const {
  return (empty() || end() == from) && disk_bytes() < max_bytes_ && entries_.size() < kMaxEntries &&
         env_.clock.steady() >= refuses_until_;
}

void Spool::append(Lsn from, Lsn to, const StoredCut& cut, Callback<> done) {
  SpoolEntry entry = entries_.empty() ? SpoolEntry{.begin = from} : entries_.back().next();
  entry.end = to;
  entry.incarnation = store_.position(to).incarnation;
  entry.cut = cut;
  is_appending_ = true;
  writer_->compute(
      [entry, files = files_, held = disk_bytes(), max_bytes = max_bytes_,
       journal_bytes = store_.capacity(),
       journal =
           from < to ? store_.read_journal(from, to) : nullptr]() mutable -> Result<SpoolEntry> {
        Bytes stored;
        if (journal) {
          const auto span = Span::fold(*std::exchange(journal, nullptr), entry.begin, entry.end);
          TRY(span);
          stored = span->encode();
          entry.data_bytes = span->data_bytes();
        }
        const auto free = files->free_bytes();
        TRY(free);
        if (stored.size() + SpoolFiles::kEntryBytes >
            std::min(room_for(*free, held, journal_bytes), max_bytes - held)) {
          return fail("the spool has no room");
        }
        TRY(files->append(entry, stored));
        return entry;
      },
      [this, drops = drops_, done = std::move(done)](const Result<SpoolEntry>& written) mutable {
        is_appending_ = false;
        if (written && drops == drops_) {
          entries_.push_back(*written);
          last_cut_number_ = std::max(last_cut_number_, written->cut.cut.number);
        } else {
          refuses_until_ = env_.clock.steady() + kRefusalPause;
          if (entries_.empty()) free_released();
        }
        done();
      });
}

void Spool::read_legacy(Lsn lsn, Callback<Spans> done) {
  on_legacy_read_ = std::move(done);
  legacy_->read(lsn, [this](Result<Spans> spans) {
    if (spans) return std::exchange(on_legacy_read_, {})(std::move(*spans));
    env_.log.warn("{}; they are read from the volumes instead", spans.error().message);
    drop_legacy();
  });
}

void Spool::drop_legacy() {
  legacy_.reset();
  if (!on_legacy_read_) return;
  env_.loop.post(
      lifetime_.guard([done = std::exchange(on_legacy_read_, {})]() mutable { done({}); }));
}

void Spool::read(Lsn lsn, Callback<Spans> done) {
  if (legacy_ && holds_record_after(lsn) && lsn < legacy_->end()) {
    return read_legacy(lsn, std::move(done));
  }
  std::vector<SpoolEntry> wanted;
  if (holds_record_after(lsn)) {
    for (auto entry = entry_after(lsn); entry != entries_.end(); ++entry) {
      if (!wanted.empty() && entry->end - wanted.front().begin > kBytesInRead) break;
      if (entry->begin < entry->end) wanted.push_back(*entry);
    }
  }
  reader_->compute(
      [files = files_, wanted = std::move(wanted)]() -> Result<Spans> {
        Spans spans;
        for (const SpoolEntry& entry : wanted) {
          auto span = files->read(entry);
          TRY(span);
          spans.push_back(std::make_shared<Span>(std::move(*span)));
        }
        return spans;
      },
      [this, lsn, drops = drops_, done = std::move(done)](Result<Spans> spans) mutable {
        if (!spans && drops == drops_ && holds_record_after(lsn)) {
          env_.log.warn("{}; the backlog is read from the volumes instead", spans.error().message);
          drop();
        }
        done(std::move(spans).value_or(Spans{}));
      });
}

void Spool::release(Lsn delivered) {
  if (legacy_ && delivered >= legacy_->end()) drop_legacy();
  const auto kept = entry_after(delivered);
  if (kept == entries_.begin()) return;
  entries_.erase(entries_.begin(), kept);
  free_released();
}

void Spool::drop() {
  ++drops_;
  refuses_until_ = env_.clock.steady() + kRefusalPause;
  drop_legacy();
  entries_.clear();
  last_cut_number_ = 0;
  writer_->run([files = files_] { files->free_from({}); }, {});
}

// An empty spool starts again at the beginning of its files, unless a span is on its way there.
void Spool::free_released() {
  if (entries_.empty() && !is_appending_)
    return writer_->run([files = files_] { files->free_from({}); }, {});
  if (entries_.empty() || std::exchange(is_freeing_, true)) return;
  writer_->run([files = files_, first = entries_.front()] { files->free_before(first); },
               [this] { is_freeing_ = false; });
}

void Spool::ask_if_space_is_short(Callback<bool> done) {
  reader_->compute(
      [files = files_, least = store_.capacity() / 2] {
        return files->free_bytes().value_or(least) < least;
      },
      std::move(done));
}

}  // namespace tidemark::backlog
