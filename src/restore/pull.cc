#include "restore/pull.h"

#include "store/block.h"

namespace tidemark::restore {
namespace {
constexpr Nanos kPatience = 60s;
constexpr Nanos kLocalPatience = 5s;
}  // namespace

Pull::Pull(env::Env env, const SourceLine& source, const std::string& copy,
           const std::vector<config::Volume>& volumes, Meter& meter, const std::string& spare)
    : meter_(meter) {
  if (volumes.empty()) return;
  copies_.emplace_back(env, source.shard(), copy);
  if (!spare.empty()) copies_.emplace_back(env, source.shard(), spare);
  history::proto::Send& order = *request_.mutable_send();
  order.set_node(source.node());
  order.set_ticket(env.loop.random());
  for (const config::Volume& volume : volumes) {
    if (volume.size == 0) continue;  // It is newer than the image, and only has to be zeroed.
    (*order.mutable_sizes())[std::to_underlying(volume_id(volume.name))] = volume.size;
    meter_.progress.total_bytes += volume.size * copies_.size();
  }
}

void Pull::start_from_local_copy(env::Env env, const std::string& node) {
  if (!copies_.empty() && !node.empty()) local_.emplace(env, copies_.front().shard(), node);
}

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
  if (copies_.empty()) return done({});
  request_.set_marks_lost_blocks(marks_lost_blocks);
  done_ = std::move(done);
  ++meter_.running;
  if (!local_) return ask();
  history::proto::Request pin;
  pin.mutable_pin()->set_as_applied(true);
  local_->ask(pin, {}, kLocalPatience, [this](const Result<history::Answer>& pinned) {
    if (!pinned) local_.reset();
    ask();
  });
}

void Pull::ask() {
  request_.mutable_send()->set_rate((meter_.rate + meter_.running - 1) / meter_.running);
  request_.mutable_send()->set_skips_marks(local_ || sending_ != 0);
  history::proto::Request request = request_;
  if (local_) request.set_marks_lost_blocks(true);
  const Nanos patience = local_ ? kLocalPatience : kPatience;
  sender().ask(request, {}, patience, [this](const Result<history::Answer>& answer) {
    if (!answer) return finish(std::unexpected(answer.error()));
    if (!answer->reply.has_sent()) {
      return finish(fail("{} runs an older version: upgrade it", sender().node()));
    }
    on_news(answer->reply.sent());
  });
}

void Pull::on_news(const history::proto::Sent& sent) {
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
    local_.reset();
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
