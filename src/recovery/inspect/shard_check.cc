#include "inspect/shard_check.h"

#include <algorithm>

#include "history/scan.h"
#include "undo/protocol.h"

namespace tidemark::inspect {
namespace {

constexpr Nanos kPatience = 60s;
constexpr Nanos kStepTime = 500ms;  // Beside which a round trip counts for little.

compare::Ask ask_of(history::Line& line, const compare::VolumeSizes& sizes) {
  history::proto::Request request;
  for (const auto& [volume, size] : sizes) {
    (*request.mutable_compare()->mutable_sizes())[std::to_underlying(volume)] = size;
  }
  return [&line, request](compare::proto::Question question,
                          Callback<Result<compare::proto::Answer>> done) mutable {
    *request.mutable_compare()->mutable_question() = std::move(question);
    line.ask(request, {}, kPatience,
             [done = std::move(done)](Result<history::Answer> answer) mutable {
               if (!answer) return done(std::unexpected(answer.error()));
               done(std::move(*answer->reply.mutable_compared()));
             });
  };
}

}  // namespace

ShardCheck::ShardCheck(env::Env env, std::vector<config::Volume> volumes, CheckOptions options,
                       Callback<const Finding&> on_finding)
    : env_(env),
      volumes_(std::move(volumes)),
      options_(options),
      on_finding_(std::move(on_finding)),
      timer_(env.loop.timer([this] { scan(); })) {
  std::ranges::sort(volumes_, {}, [](const auto& volume) { return volume_id(volume.name); });
}

std::uint64_t ShardCheck::passed_bytes() const {
  std::uint64_t bytes = offset_;
  for (std::size_t i = 0; i < volume_; ++i) bytes += volumes_[i].size;
  return bytes;
}

std::vector<std::string> ShardCheck::limit_to(
    const google::protobuf::Map<std::string, std::uint64_t>& sizes) {
  std::vector<std::string> lacking;
  for (config::Volume& volume : std::span(volumes_).subspan(volume_)) {
    const auto size = sizes.find(volume.name);
    if (size == sizes.end() && volume.size != 0) lacking.push_back(volume.name);
    volume.size = size == sizes.end() ? 0 : std::min(volume.size, size->second);
  }
  if (!lacking.empty()) is_clean_ = false;
  pass_finished_volumes();
  return lacking;
}

bool ShardCheck::is_to_compare(const std::string& name) const {
  return std::ranges::any_of(std::span(volumes_).subspan(volume_), [&](const auto& volume) {
    return volume.name == name && volume.size != 0;
  });
}

void ShardCheck::pass_finished_volumes() {
  while (!is_done() && offset_ >= volumes_[volume_].size) {
    ++volume_;
    offset_ = 0;
  }
}

history::proto::Bookmark ShardCheck::bookmark() const {
  history::proto::Bookmark bookmark;
  for (const config::Volume& volume : volumes_) {
    bookmark.add_volumes(std::to_underlying(volume_id(volume.name)));
    bookmark.add_sizes(volume.size);
  }
  bookmark.set_finished_volumes(volume_);
  bookmark.set_offset(offset_);
  return bookmark;
}

void ShardCheck::resume(const history::Answers& pinned) {
  if (!std::exchange(options_.resumes, false) || is_quick()) return;
  std::pair<std::size_t, std::uint64_t> place{volumes_.size(), 0};
  for (const auto& answer : pinned) {
    const history::proto::Bookmark& kept = answer->reply.bookmark();
    if (!std::ranges::equal(kept.volumes(), bookmark().volumes())) return;
    if (!std::ranges::equal(kept.sizes(), bookmark().sizes())) return;
    place = std::min(place, {kept.finished_volumes(), kept.offset()});
  }
  std::tie(volume_, offset_) = std::max(place, {volume_, offset_});
  pass_finished_volumes();
  resumed_bytes_ = passed_bytes();
}

void ShardCheck::run(history::Lines lines, Callback<Status> done, bool has_local_copy) {
  has_local_copy_ = has_local_copy;
  lines_ = std::move(lines);
  done_ = std::move(done);
  dissent_.reset();
  suspects_.clear();
  unsettled_.clear();
  timer_->set(0ns);
}

void ShardCheck::scan() {
  pass_finished_volumes();
  history::proto::Request request;
  if (!is_quick() || !suspects_.empty()) {
    *request.mutable_bookmark() =
        is_clean_ && !is_quick() ? bookmark() : history::proto::Bookmark{};
  }
  if (is_done())
    return ask_all(lines_, request, kPatience, [this](const history::Answers&) { finish({}); });
  const config::Volume& volume = volumes_[volume_];
  const bool is_fine = !suspects_.empty();
  if (is_quick() && !is_fine) return find_suspect();
  history::proto::Scan& scan = *request.mutable_scan();
  *scan.mutable_range() =
      undo::range_of({volume_id(volume.name), offset_,
                      (is_fine ? suspects_.front().end() : volume.size) - offset_});
  if (!is_fine) {
    scan.set_most_bytes(options_.rate == 0 ? step_bytes_
                                           : std::min(step_bytes_, options_.rate / 4));
  }
  scan.set_block_bytes(is_fine ? history::kFineBlockBytes : history::kCoarseBlockBytes);
  scan.set_seed(env_.loop.random());
  next_scan_at_ = env_.clock.steady();
  ask_all(lines_, request, kPatience,
          [this, scan](const history::Answers& answers) { on_digests(answers, scan); });
}

void ShardCheck::find_suspect() {
  const config::Volume& volume = volumes_[volume_];
  const Extent rest{volume_id(volume.name), offset_, volume.size - offset_};
  if (!dissent_) {
    compare::VolumeSizes sizes;
    for (const config::Volume& left : std::span(volumes_).subspan(volume_)) {
      if (left.size != 0) sizes[volume_id(left.name)] = left.size;
    }
    dissent_.emplace(env_.loop, sizes, backlog::begin_of(rest), lines_.size(),
                     [&](std::size_t party) { return ask_of(*lines_[party], sizes); });
  }
  if (const auto suspect = dissent_->first_in(rest, undo::kTurnBytes)) {
    if (suspect->length != 0) suspects_.push_back(*suspect);
    scanned_to_ = suspect->end();
    return settle_next();
  }
  dissent_->walk(undo::kTurnBytes,
                 [this](const Status& walked) { walked ? scan() : finish(walked); });
}

void ShardCheck::on_digests(const history::Answers& answers, const history::proto::Scan& scan) {
  if (Status scanned = history::check_all(answers); !scanned) return finish(std::move(scanned));
  std::vector<const history::proto::Digests*> digests;
  const Extent asked = undo::extent_of(scan.range());
  std::uint64_t read = 0;
  std::uint64_t end = asked.end();
  for (const auto& answer : answers) {
    digests.push_back(&answer->reply.digests());
    end = std::min(end, digests.back()->end());
    read = std::max(read, digests.back()->read_bytes());
  }
  if (end <= offset_) return finish(fail("a node sent checksums of another range"));
  read =
      std::min({read, end - offset_, 2 * history::kMostBlocksInScan * history::kCoarseBlockBytes});
  read_bytes_ += read;
  const Nanos took = std::max(env_.clock.steady() - next_scan_at_, kStepTime / 8);
  if (options_.rate != 0) next_scan_at_ += Nanos{read * (1s / 1ns) / options_.rate};

  const auto differences =
      judge(digests, {asked.volume, offset_, end - offset_}, scan.block_bytes(), has_local_copy_);
  if (scan.block_bytes() == history::kFineBlockBytes) {
    unsettled_.assign(differences.begin(), differences.end());
    suspects_.front() = {asked.volume, end, asked.end() - end};
    if (end == asked.end()) suspects_.pop_front();
    return settle_next();
  }
  if (end < asked.end()) step_bytes_ = read * kStepTime.count() / took.count();
  scanned_to_ = end;
  for (const Difference& difference : differences) {
    if (suspects_.empty() || difference.extent.end() - suspects_.back().offset > undo::kTurnBytes) {
      suspects_.push_back(difference.extent);
    }
    suspects_.back().length = difference.extent.end() - suspects_.back().offset;
  }
  settle_next();
}

void ShardCheck::settle_next() {
  for (; !unsettled_.empty(); report(false)) {
    if (options_.fetch) {
      return fetch(unsettled_.front(), [this](Bytes content) {
        report(false, std::move(content));
        settle_next();
      });
    }
    const Doubt doubt = unsettled_.front().doubt;
    const bool has_good_source = doubt == Doubt::kStandby || doubt == Doubt::kLocalCopy ||
                                 (options_.trust_source && doubt != Doubt::kSourceUnreadable);
    if (options_.repair && has_good_source) return repair(unsettled_.front());
  }
  offset_ = suspects_.empty() ? scanned_to_ : suspects_.front().offset;
  timer_->set(std::max(next_scan_at_ - env_.clock.steady(), 0ns));
}

void ShardCheck::fetch(const Difference& difference, Callback<Bytes> then) {
  history::proto::Request read;
  *read.mutable_read() = undo::range_of(difference.extent);
  read.set_marks_lost_blocks(options_.fetch);
  lines_.front()->ask(read, {}, kPatience,
                      [this, length = difference.extent.length,
                       then = std::move(then)](Result<history::Answer> answer) mutable {
                        if (!answer) return finish(std::unexpected(answer.error()));
                        if (answer->body.size() != length) {
                          return finish(fail("a node sent the bytes of another range"));
                        }
                        then(std::move(answer->body));
                      });
}

void ShardCheck::repair(const Difference& difference) {
  history::proto::Request mend;
  *mend.mutable_mend() = undo::range_of(difference.extent);
  // Also the standby's sound ones, which then list it as changed for the next backup.
  history::Lines copies(lines_.begin() + 1, lines_.end());
  if (has_local_copy_ && std::ranges::count(difference.copies, copies.size()) == 0) {
    copies.pop_back();
  }
  auto on_mended = [this](const history::Answers& answers) {
    if (Status mended = history::check_all(answers); !mended) return finish(std::move(mended));
    report(true);
    settle_next();
  };
  fetch(difference, [mend, copies, on_mended](const Bytes& good) {
    ask_all(copies, mend, kPatience, on_mended, good);
  });
}

void ShardCheck::report(bool is_repaired, Bytes content) {
  const Difference& found = unsettled_.front();
  Finding finding{.volume = volumes_[volume_].name,
                  .offset = found.extent.offset,
                  .length = found.extent.length,
                  .doubt = found.doubt,
                  .source = lines_.front()->node(),
                  .is_repaired = is_repaired,
                  .content = std::move(content)};
  for (const std::size_t copy : found.copies) finding.copies.push_back(lines_[copy]->node());
  for (const std::size_t party : found.unreadable)
    finding.unreadable.push_back(lines_[party]->node());
  is_clean_ &= is_repaired;
  offset_ = found.extent.end();
  unsettled_.pop_front();
  on_finding_(finding);
}

void ShardCheck::finish(Status outcome) {
  for (history::Line* line : lines_) line->hang_up();
  std::exchange(done_, {})(std::move(outcome));
}

}  // namespace tidemark::inspect
