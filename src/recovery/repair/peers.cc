#include "repair/peers.h"

#include <algorithm>

#include "undo/protocol.h"

namespace tidemark::repair {
namespace {

constexpr Nanos kIdleTime = 30s;
constexpr Nanos kHeadStart = 500ms;  // Of each peer over the next.
constexpr Nanos kPatience = 10s;
constexpr Nanos kPatienceIfDown = 1s;

}  // namespace

Peers::Peers(const Copy& copy)
    : copy_(copy), idle_timer_(copy.env.loop.timer([this] {
        lines_.clear();
        closed_.clear();
      })) {}

std::vector<std::string> Peers::nodes() const {
  const config::Config& config = copy_.config;
  const std::string& own_site = config.nodes.at(copy_.node).site;
  std::vector<std::string> nodes;
  for (const std::string& site : {own_site, config.other_site(own_site)}) {
    std::ranges::copy(config.copies_of(config.shards.at(copy_.shard), site),
                      std::back_inserter(nodes));
  }
  std::erase(nodes, copy_.node);
  std::ranges::stable_partition(nodes, [this](const auto& node) { return !is_down(node); });
  return nodes;
}

void Peers::note_silence(const std::string& node) {
  down_.insert(node);
  help_.missed_at = copy_.env.clock.steady();
}

void Peers::ask(const std::string& node, const Extent& range, proto::Request request,
                Callback<Result<Line::Answer>> done) {
  std::erase_if(closed_, [](const auto& line) { return line->is_idle(); });
  std::unique_ptr<Line>& line = lines_[node];
  if (line && line->is_closed()) closed_.push_back(std::exchange(line, nullptr));
  if (!line) {
    line = std::make_unique<Line>(
        copy_.env, Line::Callee{copy_.shard, node, service_of(copy_.shard), kVersion});
  }
  idle_timer_->set(kIdleTime);
  *request.mutable_range() = undo::range_of(range);
  line->ask(std::move(request), {},
            [this, node, &asked = *line, done = std::move(done)](auto answer) mutable {
              asked.is_closed() ? void(down_.insert(node)) : void(down_.erase(node));
              if (!answer) help_.missed_at = copy_.env.clock.steady();
              done(std::move(answer));
            });
}

Canvass::Canvass(env::Loop& loop, Peers& peers, const Extent& range, proto::Request request,
                 Use use, Callback<bool> done)
    : peers_(peers),
      range_(range),
      request_(std::move(request)),
      use_(std::move(use)),
      done_(std::move(done)),
      timer_(loop.timer([this] { on_timer(); })) {
  std::ranges::move(peers.nodes(), std::back_inserter(unasked_));
  ask_next();
}

void Canvass::ask_next() {
  const std::string node = std::move(unasked_.front());
  unasked_.pop_front();
  awaited_.insert(node);
  timer_->set(kHeadStart);
  peers_.ask(node, range_, request_, lifetime_.guard([this, node](Result<Line::Answer> answer) {
    awaited_.erase(node);
    ++in_use_;
    if (!answer) return settle(false);
    has_answer_ = true;
    use_(std::move(*answer), lifetime_.guard([this](bool is_enough) { settle(is_enough); }));
  }));
}

void Canvass::on_timer() {
  if (!unasked_.empty()) return ask_next();
  waited_ += kHeadStart;
  auto is_given_up = [this](const std::string& node) {
    return waited_ >= (peers_.is_down(node) ? kPatienceIfDown : kPatience);
  };
  if (in_use_ == 0 && std::ranges::all_of(awaited_, is_given_up)) return finish();
  timer_->set(kHeadStart);
}

void Canvass::settle(bool is_enough) {
  --in_use_;
  if (is_enough) return finish();
  if (!unasked_.empty()) return ask_next();
  if (awaited_.empty() && in_use_ == 0) finish();
}

void Canvass::finish() {
  for (const std::string& node : awaited_) peers_.note_silence(node);
  timer_->cancel();
  lifetime_.renew();
  std::exchange(done_, {})(has_answer_);
}

}  // namespace tidemark::repair
