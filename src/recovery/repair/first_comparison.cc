#include "repair/first_comparison.h"

#include <algorithm>

#include "repair/compared.h"
#include "ship/layout.h"
#include "ship/original.h"
#include "store/blocks.h"
#include "store/extent_map.h"
#include "undo/protocol.h"

namespace tidemark::repair {
namespace {

constexpr Nanos kPause = 50ms;  // After each range.
// Of blocks that have no checksum yet. The scrub is soon ahead, and the trees then spare all reads.
constexpr std::uint64_t kMostWalkedBytes = kMiB;
constexpr Nanos kRetryDelay = 3s;
constexpr Nanos kPatience = 20s;
constexpr Nanos kSaveInterval = 10s;
constexpr Nanos kCountInterval = 5s;
// It waits at this many, until the operator has dealt with them.
constexpr std::size_t kMostDisputedFiles = 256;
constexpr int kMostUnsettled = 4096;

// The volume that `from` lies in, or else the next by id.
const ship::proto::Volume* volume_at(const ship::proto::Layout& layout,
                                     const proto::Compared& from) {
  const ship::proto::Volume* first = nullptr;
  for (const ship::proto::Volume& volume : layout.volumes()) {
    const VolumeId id = volume_id(volume.name());
    const bool is_left =
        std::pair(id, ship::size_of(volume)) > std::pair(VolumeId{from.volume()}, from.offset());
    if (is_left && (first == nullptr || id < volume_id(first->name()))) first = &volume;
  }
  return first;
}

// A write to a part of a block leaves the rest as different as it was.
bool differ_beside(std::span<const Extent> changed, const Extent& block, Bytes own,
                   ByteView theirs) {
  if (own.size() != theirs.size()) return true;
  for (const Extent& change : changed) {
    if (change.end() <= block.offset || block.end() <= change.offset) continue;
    const Extent part = store::intersection(change, block);
    const std::uint64_t at = part.offset - block.offset;
    own.replace(at, part.length, theirs.substr(at, part.length));
  }
  return own != theirs;
}

// In the source's journal: the earliest place at which this copy could come to serve.
Lsn earliest_image(const Standing& standing) {
  const ship::Commitment& commitment = *standing.commitment;
  if (!commitment.takes_cuts) return Lsn{standing.received->exact().lsn()};
  std::uint64_t lsn = commitment.image ? commitment.image->source_position().lsn() : 0;
  for (const ship::proto::KeptCut& kept : commitment.kept) {
    lsn = std::min(lsn, kept.held().source_position().lsn());
  }
  return Lsn{lsn};
}

}  // namespace

FirstComparison::FirstComparison(const Copy& copy, Peers& peers)
    : copy_(copy),
      peers_(peers),
      timer_(copy.env.loop.timer([this] { begin_step(); })),
      count_timer_(copy.env.loop.timer([this] { count_disputed(); })),
      worker_(copy.env.loop.worker("compare", env::Priority::kLeisurely)) {
  load();
  count_disputed();
}

void FirstComparison::load() {
  ++loads_;
  step_lifetime_.renew();
  dissent_.reset();
  settlement_.reset();
  const bool has_unknown = copy_.store.blocks().counts().unknown_bytes > 0;
  worker_->compute([&disk = copy_.env.disk, folder = copy_.folder,
                    volumes = copy_.config.shards.at(copy_.shard).volumes,
                    has_unknown] { return load_or_begin(disk, folder, volumes, has_unknown); },
                   [this](proto::Compared compared) {
                     --loads_;
                     compared_ = std::move(compared);
                     if (compared_.is_done() && !follows_a_trust()) return;
                     try_later();
                     tell_the_source();
                   });
}

void FirstComparison::begin_anew(Callback<Status> done) {
  worker_->compute(
      [&disk = copy_.env.disk, folder = copy_.folder] { return note_trust(disk, folder); },
      [this, done = std::move(done)](const Status& noted) mutable {
        if (noted) load();
        done(noted);
      });
}

std::optional<FirstComparison::Run> FirstComparison::run_of_the_source() const {
  const Standing standing = copy_.standing();
  if (standing.received == nullptr || standing.received->epoch() != standing.epoch) return {};
  return Run(standing.epoch, standing.received->exact().incarnation());
}

void FirstComparison::tell_the_source() {
  const auto& volumes = copy_.config.shards.at(copy_.shard).volumes;
  const std::optional<Run> run = run_of_the_source();
  if (!follows_a_trust() || !run || told_ == run || telling_ || volumes.empty()) return;
  compared_at_.reset();
  proto::Request request;
  request.set_compare_anew(true);
  telling_.emplace(
      copy_.env.loop, peers_, Extent{volume_id(volumes.front().name), 0, 1}, std::move(request),
      [](const Line::Answer&, Callback<bool> then) { then(true); },
      [this, run](bool has_answered) {
        if (has_answered) told_ = run;
        telling_.reset();
      });
}

void FirstComparison::ask_if_compared() {
  survey_.reset();
  forget_trust_if_compared();
  if (!told_ || told_ != run_of_the_source() || compared_at_) return;
  auto has_compared = [this](const admin::proto::ShardStatus& shard) {
    return shard.name() == copy_.shard && shard.phase() == admin::proto::ShardStatus::SERVING &&
           shard.has_blocks() && !shard.blocks().awaits_comparison();
  };
  std::vector<std::string> others;
  for (const auto& [site, unused] : copy_.config.sites) {
    std::ranges::remove_copy(copy_.config.copies_of(copy_.config.shards.at(copy_.shard), site),
                             std::back_inserter(others), copy_.node);
  }
  survey_.emplace(copy_.env, others, wire::SiteRecord{});
  survey_->ask({}, kRetryDelay / 3, [=, this](const status::Answers& answers) {
    for (const auto& [node, answer] : answers.nodes) {
      const auto shard = std::ranges::find_if(answer.shards(), has_compared);
      if (shard == answer.shards().end() || answer.record().epoch().number() != told_->first)
        continue;
      compared_at_ = Lsn{shard->journaled_bytes()};
      forget_trust_if_compared();
    }
  });
}

// Each of its images then has what settled any dispute, and from the run that it told.
void FirstComparison::forget_trust_if_compared() {
  if (!follows_a_trust() || !compared_at_ || loads_ > 0 || told_ != run_of_the_source() ||
      earliest_image(copy_.standing()) < *compared_at_) {
    return;
  }
  compared_.clear_follows_a_trust();
  compared_.set_trust_ended_unix_ms(copy_.env.clock.wall() / 1ms);
  save_soon();
}

// If this fails, the next start repeats the step.
void FirstComparison::save_soon() {
  worker_->run([&disk = copy_.env.disk, folder = copy_.folder,
                compared = compared_] { std::ignore = save(disk, folder, compared); },
               {});
}

std::size_t FirstComparison::disputed_files() const {
  return std::max<std::size_t>(disputed_files_, compared_.unsettled().empty() ? 0 : 1);
}

std::string FirstComparison::doubt_of_local_copy() const {
  if (!compared_.follows_a_trust()) return "";
  if (!compared_.unsettled().empty()) return "its copies are disputed";
  return compared_.is_done() ? "" : "a volume that was trusted is being compared with its copies";
}

bool FirstComparison::is_uncompared() const {
  return is_awaited() || !compared_.unsettled().empty() ||
         (!compared_.is_done() && copy_.standing().received == nullptr);
}

void FirstComparison::count_disputed() {
  worker_->compute([&disk = copy_.env.disk,
                    folder = copy_.folder] { return history::count_disputed(disk, folder); },
                   [this](const Result<std::size_t>& count) {
                     disputed_files_ = count.value_or(disputed_files_);
                     if (count == 0U && !settlement_) settle();
                     count_timer_->set(kCountInterval);
                   });
}

// Deleting the files is the operator's word that the export has the right versions.
void FirstComparison::settle() {
  settlement_.reset();
  if (compared_.unsettled().empty() || disputed_files_ > 0 || loads_ > 0) return;
  settlement_.emplace(copy_, peers_, undo::extent_of(compared_.unsettled(0)), [this] {
    compared_.mutable_unsettled()->DeleteSubrange(0, 1);
    if (compared_.unsettled().empty()) compared_.clear_awaits_settlement();
    save_soon();
    settle();
  });
}

void FirstComparison::try_later() {
  step_lifetime_.renew();
  dissent_.reset();
  timer_->set(kRetryDelay);
}

void FirstComparison::begin_step() {
  step_lifetime_.renew();
  const Standing standing = copy_.standing();
  tell_the_source();
  ask_if_compared();
  if (compared_.is_done()) return follows_a_trust() ? try_later() : save_soon();
  if (standing.serving == nullptr || loads_ > 0 || !copy_.config.replicate ||
      compared_.awaits_settlement() || disputed_files_ >= kMostDisputedFiles ||
      compared_.unsettled_size() >= kMostUnsettled) {
    return try_later();
  }
  step_ = {.since = copy_.store.head(), .epoch = standing.epoch};
  const ship::proto::Volume* volume = volume_at(*standing.serving, compared_);
  compared_.set_is_done(volume == nullptr);
  if (volume == nullptr) return end_step();

  const VolumeId id = volume_id(volume->name());
  const std::uint64_t offset = id == VolumeId{compared_.volume()} ? compared_.offset() : 0;
  const std::uint64_t size = copy_.whole_size(id);
  step_.volume = volume->name();
  step_.range = {id, offset};
  if (offset >= size) return end_step();  // Its first copy makes all copies the same.
  const config::Config& config = copy_.config;
  step_.unasked = config.copies_of(config.shards.at(copy_.shard),
                                   config.other_site(config.nodes.at(copy_.node).site));
  if (compared_.follows_a_trust() && config.source_copies > 1) {
    std::ranges::remove_copy(
        config.copies_of(config.shards.at(copy_.shard), config.nodes.at(copy_.node).site),
        std::back_inserter(step_.unasked), copy_.node);
  }
  timer_->set(kPatience);
  const Extent rest{id, offset, size - offset};
  if (const compare::VolumeSizes sizes{{id, size}};
      std::exchange(walked_, sizes) != sizes || !dissent_) {
    dissent_.emplace(copy_.env.loop, sizes, backlog::begin_of(rest), 1 + step_.unasked.size(),
                     [&](std::size_t party) {
                       return party == 0
                                  ? compare::ask_of(copy_.env.loop,
                                                    ship::Original(copy_.store).compared(), sizes)
                                  : ask_of(step_.unasked[party - 1], rest);
                     });
  }
  const auto suspect = dissent_->first_in(rest, kMostRangeBytes);
  if (!suspect) {
    // Unless this ends in time, the next step begins a new walk.
    auto on_walked = [this, sizes = std::exchange(walked_, {})](const Status& walked) {
      walked_ = sizes;
      walked ? timer_->set(kPause) : try_later();
    };
    return dissent_->walk(kMostWalkedBytes, step_lifetime_.guard(on_walked));
  }
  step_.range = *suspect;
  if (suspect->length == 0) return end_step();
  auto on_read = [this](const Result<Bytes>& content) {
    if (!content) return try_later();
    step_.own = row_of(step_.range, *content);
    ask(true);
  };
  copy_.store.read(step_.range, step_lifetime_.guard(on_read), store::OnBad::kMark);
}

compare::Ask FirstComparison::ask_of(const std::string& node, const Extent& rest) {
  const Extent block{rest.volume, rest.offset, std::min(rest.length, store::kBlockBytes)};
  return [this, node, block](compare::proto::Question question,
                             Callback<Result<compare::proto::Answer>> done) {
    proto::Request request;
    *request.mutable_question() = std::move(question);
    peers_.ask(node, block, std::move(request),
               [done = std::move(done)](Result<Line::Answer> answer) mutable {
                 if (!answer) return done(std::unexpected(answer.error()));
                 done(std::move(*answer->reply.mutable_answer()));
               });
  };
}

void FirstComparison::ask(bool only_sums) {
  if (step_.unasked.empty()) return end_step();
  proto::Request request;
  request.mutable_fetch()->set_epoch(step_.epoch);
  request.mutable_fetch()->set_lsn(std::to_underlying(step_.since));
  request.mutable_fetch()->set_only_sums(only_sums);
  auto on_answer = [this, only_sums](const Result<Line::Answer>& answer) {
    if (!answer || copy_.standing().epoch != step_.epoch ||
        !copy_.is_of_this_history(answer->reply, step_.since)) {
      return try_later();
    }
    // By now the journal may have forgotten `since`, and so have every block count as changed.
    if (step_.since < copy_.store.tail()) return timer_->set(kPause);
    note_changes();
    only_sums ? on_sums(*answer) : on_content(*answer);
  };
  peers_.ask(step_.unasked.back(), step_.range, std::move(request),
             step_lifetime_.guard(on_answer));
}

void FirstComparison::note_changes() {
  step_.changed = copy_.store.changed_since(step_.range, step_.since);
  for (std::size_t i = 0; i < step_.own.size(); ++i) {
    auto covers = [block = block_of(step_.range, i)](const Extent& change) {
      return change.offset <= block.offset && block.end() <= change.end();
    };
    if (std::ranges::any_of(step_.changed, covers)) step_.own[i].clear();
  }
}

void FirstComparison::on_sums(const Line::Answer& answer) {
  const auto sums = unpack_sums(step_.range, answer.reply);
  if (!sums) return try_later();
  auto agrees = [](const Bytes& own, const std::optional<store::BlockSum>& theirs) {
    return own.empty() || !theirs || store::block_sum(own) == *theirs;
  };
  if (!std::ranges::equal(step_.own, *sums, agrees)) return ask(false);
  step_.unasked.pop_back();
  ask(true);
}

void FirstComparison::on_content(const Line::Answer& answer) {
  const auto theirs = unpack_row(step_.range, answer.reply, answer.body);
  if (!theirs) return try_later();
  bool continues = false;
  for (std::size_t i = 0; i < theirs->size(); ++i) {
    const Bytes& own = step_.own[i];
    const bool differs = !own.empty() && !(*theirs)[i].empty() &&
                         differ_beside(step_.changed, block_of(step_.range, i), own, (*theirs)[i]);
    if (!std::exchange(continues, differs) && differs) {
      for (const std::string& holder : {copy_.node, step_.unasked.back()}) {
        step_.disputed.push_back({step_.volume, block_of(step_.range, i).offset, holder});
      }
    }
    if (!differs) continue;
    step_.disputed.end()[-2].content += own;
    step_.disputed.back().content += (*theirs)[i];
  }
  step_.unasked.pop_back();
  ask(true);
}

void FirstComparison::end_step() {
  timer_->cancel();
  proto::Compared next = compared_;
  next.set_volume(std::to_underlying(step_.range.volume));
  next.set_offset(step_.range.end());
  const Nanos now = copy_.env.clock.steady();
  if (step_.disputed.empty() && !next.is_done() && now < next_save_) {
    compared_ = next;
    return timer_->set(kPause);
  }
  next_save_ = now + kSaveInterval;
  std::set<Extent> ranges;
  for (const history::Disputed& version : step_.disputed)
    ranges.insert({step_.range.volume, version.offset, version.content.size()});
  for (const Extent& range : ranges) *next.add_unsettled() = undo::range_of(range);
  auto store = [&disk = copy_.env.disk, folder = copy_.folder, next,
                disputed = std::move(step_.disputed)]() -> Result<std::size_t> {
    for (const history::Disputed& version : disputed)
      TRY(history::set_aside(disk, folder, version));
    TRY(save(disk, folder, next));
    return history::count_disputed(disk, folder);
  };
  worker_->compute(std::move(store), [this, next](const Result<std::size_t>& files) {
    if (!files) return try_later();
    disputed_files_ = *files;
    compared_ = next;
    if (!next.is_done()) return timer_->set(kPause);
    copy_.env.log.info("{}: has compared its volumes with the standby's", copy_.shard);
  });
}

}  // namespace tidemark::repair
