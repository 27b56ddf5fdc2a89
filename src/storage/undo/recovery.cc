#include "undo/recovery.h"

#include <algorithm>
#include <set>

#include "base/rules.h"
#include "env/faults.h"

namespace tidemark::undo {
namespace {

class Recovery {
 public:
  Recovery(const UndoFolder& folder, const Upgrade& upgrade, Recovered& found)
      : folder_(folder), upgrade_(upgrade), found_(found) {}

  void note(const std::string& name) {
    const std::string path = folder_.file(name);
    is_marked_ |= path == folder_.mark();
    found_.is_pledged |= path == folder_.pledge();
    const auto number = UndoFolder::number_in(name);
    if (!number) return;
    found_.next_layer = std::max(found_.next_layer, *number + 1);
    if (path == folder_.layer(*number)) layers_.insert(*number);
    if (path == folder_.index(*number)) indexed_.insert(*number);
    if (path == folder_.unswept(*number)) found_.unswept.push_back(*number);
    if (path == folder_.draft(*number)) std::ignore = folder_.disk.remove(path);
  }

  // After a failure, it has found the spans that follow the one at fault.
  Status find_spans(const StoreFacts& store) {
    if (!is_marked_) return layers_.size() <= 1 ? Status{} : fail("its files are not whole");
    if (layers_.empty()) return fail("its files are gone");
    TRY(open_newest(store));
    TRY(read_indexes());
    const std::uint64_t oldest =
        std::min(*layers_.begin(), indexed_.empty() ? UINT64_MAX : *indexed_.begin());
    for (std::uint64_t last = *layers_.rbegin(); last != 0 && last >= oldest;) {
      const auto span = span_ending_with(last);
      TRY(span);
      found_.spans.insert(found_.spans.begin(), *span);
      last = (*span)->header().previous();
    }
    return {};
  }

  // As for the store, a failed write says nothing against what the disk holds.
  const Status& repaired() const { return repaired_; }

 private:
  Result<Layer> open(std::uint64_t number) const {
    auto layer = insist([&] { return Layer::open(folder_.disk, folder_.layer(number)); });
    if (layer && layer->number() != number) return fail("one of its files has been renamed");
    return layer;
  }

  Status open_newest(const StoreFacts& store) {
    auto newest = open(*layers_.rbegin());
    TRY(newest);
    if (newest->header().store_id() != store.store_id) return fail("its files are of another disk");
    const bool counts =
        rule_holds("a-layer-covers-its-graft") || newest->covered() > Lsn{store.grafted_at};
    const Lsn covered = counts ? newest->covered() : Lsn{};
    // A graft takes a store that is at rest.
    if (newest->header().grafted_at() == store.grafted_at &&
        (Lsn{newest->header().lsn()} > store.head || covered < store.in_volumes)) {
      return fail("the volumes have changed without it");
    }
    TRY(insist([&] { return newest->read_tail(); }));
    TRY(repaired_ = newest->recover_tail());
    found_.newest = std::move(*newest);
    return {};
  }

  // Where an index is of no use, its layer may do.
  Status read_indexes() {
    for (const std::uint64_t first : indexed_) {
      const std::string path = folder_.index(first);
      if (!indexes_.empty() && first <= indexes_.rbegin()->first) {
        std::ignore = folder_.disk.remove(path);  // It has been merged into that one.
        continue;
      }
      auto about = insist([&] { return Index::read_header(folder_.disk, path); });
      if (!about && env::is_shortage(about.error())) TRY(about);
      if (!about || about->first().number() != first) continue;
      const std::uint64_t last = about->last();
      indexes_[last] = std::move(*about);
    }
    return {};
  }

  Result<std::shared_ptr<Span>> span_ending_with(std::uint64_t last) const {
    if (const auto indexed = indexes_.find(last); indexed != indexes_.end()) {
      const history::proto::IndexHeader& about = indexed->second;
      const auto files =
          std::distance(layers_.lower_bound(about.first().number()), layers_.upper_bound(last));
      if (std::cmp_less(files, about.files())) return fail("some of its files are gone");
      return std::make_shared<Span>(folder_, about, Span::Form::kIndexed);
    }
    const Result<Layer> layer = last == found_.newest->number() ? *found_.newest : open(last);
    TRY(layer);
    history::proto::IndexHeader about;
    *about.mutable_first() = layer->header();
    about.mutable_first()->set_number(last);
    if (layer->header().number() == 0) upgrade_(*about.mutable_first());
    about.set_file_bytes(layer->length());
    return std::make_shared<Span>(folder_, about, Span::Form::kUnread);
  }

  const UndoFolder& folder_;
  const Upgrade& upgrade_;
  Recovered& found_;
  bool is_marked_ = false;
  Status repaired_;
  std::set<std::uint64_t> layers_;
  std::set<std::uint64_t> indexed_;
  std::map<std::uint64_t, history::proto::IndexHeader> indexes_;  // By the last layer.
};

}  // namespace

Status remove_mark(const UndoFolder& folder) {
  TRY(folder.disk.remove(folder.mark()));
  const Status synced = folder.disk.sync_folder(folder.path);
  return synced || synced.error().code == ENOENT ? Status{} : synced;
}

Result<Recovered> recover(const UndoFolder& folder, const StoreFacts& store,
                          const Upgrade& upgrade) {
  Recovered found;
  const auto names = folder.disk.list(folder.path);
  if (!names && names.error().code == ENOENT) return found;
  TRY(names);
  Recovery recovery(folder, upgrade, found);
  for (const std::string& name : *names) recovery.note(name);
  if (const Status whole = recovery.find_spans(store); !whole) {
    TRY(recovery.repaired());
    const auto& [message, code] = whole.error();
    if (code == EMFILE || code == ENFILE) TRY(whole);
    if (found.is_pledged && code != 0 && code != ENOENT) {
      return std::unexpected(
          Error{fmt::format("{}. A promotion may need that history; if none does, remove {}",
                            message, folder.path),
                code});
    }
    found.loss = message;
  }
  if (!found.spans.empty()) return found;
  found.newest.reset();
  if (std::exchange(found.is_pledged, false)) std::ignore = folder.disk.remove(folder.pledge());
  if (!names->empty()) TRY(remove_mark(folder));
  return found;
}

}  // namespace tidemark::undo
