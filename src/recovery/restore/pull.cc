#include "restore/pull.h"

#include "store/block.h"

namespace tidemark::restore {
namespace {
constexpr Nanos kPatience = 60s;
constexpr Nanos kLocalPatience = 5s;

std::uint64_t bytes_of(const std::vector<config::Volume>& volumes) {
  std::uint64_t bytes = 0;
  for (const config::Volume& volume : volumes) bytes += volume.size;
  return bytes;
}

}  // namespace

Pull::Pull(env::Env env, const SourceLine& source, const std::string& copy,
           const std::vector<config::Volume>& volumes, Meter& meter, const std::string& spare)
    : env_(env), shard_(source.shard()), meter_(meter) {
  history::proto::Send& order = *request_.mutable_send();
  order.set_node(source.node());
  if (volumes.empty()) return;
  copies_.emplace_back(env, shard_, copy);
  if (!spare.empty()) copies_.emplace_back(env, shard_, spare);
  order.set_ticket(env.loop.random());
  for (const config::Volume& volume : volumes) {
    if (volume.size == 0) continue;  // It is newer than the image, and only has to be zeroed.
    (*order.mutable_sizes())[std::to_underlying(volume_id(volume.name))] = volume.size;
    meter_.progress.total_bytes += volume.size * copies_.size();
  }
}

void Pull::start_from_local_copy(const std::string& node,
                                 const std::vector<config::Volume>& further) {
  if (copies_.empty() && further.empty()) return;
  if (copies_.empty()) request_.mutable_send()->set_ticket(env_.loop.random());
  local_.emplace(env_, shard_, node);
  further_ = further;
  meter_.progress.total_bytes += bytes_of(further_);
}

Nanos Pull::patience() const { return local_ && further_.empty() ? kLocalPatience : kPatience; }

history::Lines Pull::lines() {
  history::Lines lines;
  for (history::Line& line : copies_) lines.push_back(&line);
  return lines;
}

void Pull::announce_in(proto::Begin& begin) const {
  begin.set_ticket(request_.send().ticket());
  for (const history::Line& line : copies_) begin.add_senders(line.node());
  if (local_) begin.add_senders(local_->node());
}

void Pull::run(Callback<Status> done, bool marks_lost_blocks) {
  if (copies_.empty() && !local_) return done({});
  request_.set_marks_lost_blocks(marks_lost_blocks);
  done_ = std::move(done);
  ++meter_.running;
  if (!local_) return ask();
  history::proto::Request pin;
  pin.mutable_pin()->set_as_applied(true);
  pin.mutable_pin()->set_takes_a_mix(!further_.empty());
  local_->ask(pin, {}, patience(), [this](const Result<history::Answer>& pinned) {
    if (!pinned && !further_.empty()) return finish(std::unexpected(pinned.error()));
    advanced_at_ = env_.clock.steady();
    if (!pinned) local_.reset();
    ask();
  });
}

void Pull::ask() {
  request_.mutable_send()->set_rate((meter_.rate + meter_.running - 1) / meter_.running);
  request_.mutable_send()->set_skips_marks(sending_ != 0);
  history::proto::Request request = request_;
  if (local_) {
    request.set_marks_lost_blocks(true);
    // No other copy comes after it for those, and a block that it has lost must not read as zeroes.
    request.mutable_send()->set_skips_marks(further_.empty());
    for (const config::Volume& volume : further_) {
      (*request.mutable_send()->mutable_sizes())[std::to_underlying(volume_id(volume.name))] =
          volume.size;
    }
  }
  sender().ask(request, {}, patience(), [this](const Result<history::Answer>& answer) {
    if (!answer) return finish(std::unexpected(answer.error()));
    if (!answer->reply.has_sent()) {
      return finish(fail("{} runs an older version: upgrade it", sender().node()));
    }
    on_news(answer->reply.sent());
  });
}

void Pull::on_news(const history::proto::Sent& sent) {
  if (sent.passed_bytes() != counted_.passed_bytes() ||
      sent.moved_bytes() != counted_.moved_bytes()) {
    advanced_at_ = env_.clock.steady();
  }
  meter_.progress.passed_bytes += sent.passed_bytes() - counted_.passed_bytes();
  meter_.progress.moved_bytes += sent.moved_bytes() - counted_.moved_bytes();
  counted_ = sent;
  if (!sent.unreadable().empty()) {
    return finish(std::unexpected(
        Error{fmt::format("{} cannot read it all, as {}: start the shard's other copy, which may "
                          "have it",
                          sender().node(), sent.unreadable()),
              store::kBadBlock}));
  }
  if (sent.is_done() && local_) {
    meter_.progress.passed_bytes -= std::exchange(counted_, {}).passed_bytes();
    meter_.progress.passed_bytes += bytes_of(further_);
    local_.reset();
    if (copies_.empty()) return finish({});
  } else if (local_ && env_.clock.steady() - advanced_at_ > patience()) {
    return finish(fail("the local copy of {} on {} gets no further: see to its disk", shard_,
                       local_->node()));
  } else if (sent.is_done()) {
    counted_.Clear();
    copies_[sending_].hang_up();
    if (++sending_ == copies_.size()) return finish({});
  }
  ask();
}

void Pull::finish(Status outcome) {
  --meter_.running;
  std::exchange(done_, {})(std::move(outcome));
}

}  // namespace tidemark::restore
