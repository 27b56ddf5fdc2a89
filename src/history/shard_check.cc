#include "history/shard_check.h"

#include <algorithm>

#include "history/protocol.h"
#include "history/scan.h"

namespace tidemark::history {
namespace {
constexpr Nanos kPatience = 60s;
}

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
    offset_ = fine_until_ = 0;
  }
}

void ShardCheck::run(Lines lines, Callback<Status> done) {
  lines_ = std::move(lines);
  done_ = std::move(done);
  unsettled_.clear();
  timer_->set(0ns);
}

void ShardCheck::scan() {
  pass_finished_volumes();
  if (is_done()) return finish({});
  const config::Volume& volume = volumes_[volume_];
  fine_until_ = std::min(fine_until_, volume.size);
  const bool is_fine = offset_ < fine_until_;
  proto::Request request;
  proto::Scan& scan = *request.mutable_scan();
  *scan.mutable_range() =
      range_of({volume_id(volume.name), offset_, (is_fine ? fine_until_ : volume.size) - offset_});
  scan.set_block_bytes(is_fine ? kFineBlockBytes : kCoarseBlockBytes);
  scan.set_seed(env_.loop.random());
  next_scan_at_ = env_.clock.steady();
  ask_all(lines_, request, kPatience,
          [this, scan](const Answers& answers) { on_digests(answers, scan); });
}

void ShardCheck::on_digests(const Answers& answers, const proto::Scan& scan) {
  if (Status scanned = check_all(answers); !scanned) return finish(std::move(scanned));
  std::vector<const proto::Digests*> digests;
  const Extent asked = extent_of(scan.range());
  std::uint64_t read = 0;
  scanned_to_ = asked.end();
  for (const auto& answer : answers) {
    digests.push_back(&answer->reply.digests());
    scanned_to_ = std::min(scanned_to_, digests.back()->end());
    read = std::max(read, digests.back()->read_bytes());
  }
  if (scanned_to_ <= offset_) return finish(fail("a node sent checksums of another range"));
  read_bytes_ += read;
  next_scan_at_ += Nanos{std::min(read, 2 * kTurnBytes) * (1s / 1ns) / options_.rate};

  const auto differences =
      judge(digests, {asked.volume, offset_, scanned_to_ - offset_}, scan.block_bytes());
  if (scan.block_bytes() == kFineBlockBytes) {
    unsettled_.assign(differences.begin(), differences.end());
  } else if (!differences.empty()) {
    scanned_to_ = differences.front().extent.offset;
    fine_until_ = differences.back().extent.end();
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
    const bool has_good_source =
        doubt == Doubt::kStandby || (options_.trust_source && doubt != Doubt::kSourceUnreadable);
    if (options_.repair && has_good_source) return repair(unsettled_.front());
  }
  offset_ = scanned_to_;
  timer_->set(std::max(next_scan_at_ - env_.clock.steady(), 0ns));
}

void ShardCheck::fetch(const Difference& difference, Callback<Bytes> then) {
  proto::Request read;
  *read.mutable_read() = range_of(difference.extent);
  lines_.front()->ask(read, {}, kPatience,
                      [this, length = difference.extent.length,
                       then = std::move(then)](Result<Answer> answer) mutable {
                        if (!answer) return finish(std::unexpected(answer.error()));
                        if (answer->body.size() != length) {
                          return finish(fail("a node sent the bytes of another range"));
                        }
                        then(std::move(answer->body));
                      });
}

void ShardCheck::repair(const Difference& difference) {
  proto::Request mend;
  *mend.mutable_mend() = range_of(difference.extent);
  Lines copies;
  for (const std::size_t copy : difference.copies) copies.push_back(lines_[copy]);
  auto on_mended = [this](const Answers& answers) {
    if (Status mended = check_all(answers); !mended) return finish(std::move(mended));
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
  offset_ = found.extent.end();
  unsettled_.pop_front();
  on_finding_(finding);
}

void ShardCheck::finish(Status outcome) {
  for (Line* line : lines_) line->hang_up();
  std::exchange(done_, {})(std::move(outcome));
}

}  // namespace tidemark::history
