#include "node/switchboard.h"

#include <algorithm>
#include <cerrno>

#include "base/rules.h"

namespace tidemark::node {
namespace {
constexpr Nanos kPollInterval = 1ms;
}

class Switchboard::Line : public nbd::Export, public std::enable_shared_from_this<Line> {
 public:
  Line(std::string name, std::shared_ptr<nbd::Export> inner, Reopen reopen,
       std::shared_ptr<Queue> queue)
      : name_(std::move(name)),
        queue_(std::move(queue)),
        reopen_(std::move(reopen)),
        size_(inner->size()),
        is_read_only_(inner->read_only()),
        inner_(std::move(inner)) {}

  std::uint64_t size() const override { return size_; }
  bool read_only() const override { return is_read_only_; }
  void read(std::uint64_t offset, std::uint32_t length, Callback<Result<Bytes>> done) override {
    pass(std::move(done),
         [=](Export& to, auto answer) { to.read(offset, length, std::move(answer)); });
  }
  void write(std::uint64_t offset, ByteView data, bool fua, Callback<Status> done) override {
    if (is_open()) return inner_->write(offset, data, fua, counted(std::move(done)));
    pass(std::move(done), [offset, fua, copy = Bytes(data)](Export& to, auto answer) {
      to.write(offset, copy, fua, std::move(answer));
    });
  }
  void zero(std::uint64_t offset, std::uint64_t length, bool fua, Callback<Status> done) override {
    pass(std::move(done),
         [=](Export& to, auto answer) { to.zero(offset, length, fua, std::move(answer)); });
  }
  void flush(Callback<Status> done) override {
    pass(std::move(done), [](Export& to, auto answer) { to.flush(std::move(answer)); });
  }
  void block_status(std::uint64_t offset, std::uint64_t length,
                    Callback<Result<std::vector<nbd::Run>>> done) override {
    pass(std::move(done),
         [=](Export& to, auto answer) { to.block_status(offset, length, std::move(answer)); });
  }

  const std::string& name() const { return name_; }
  bool is_quiet() const { return unanswered_ == 0; }
  bool is_waiting() const { return !inner_ && !failure_; }
  // An export that has ended, as by a restore of its volume, must not come back with the reload.
  void hold() {
    const auto held = std::exchange(inner_, nullptr);
    if (!held || !rule_holds("an-ended-export-stays-ended")) return;
    held->read(0, 0, counted<Bytes>([this](const Result<Bytes>& probed) {
                 if (!probed) cut_off(probed.error());
               }));
  }
  const Queue& queue() const { return *queue_; }
  void cut_off(const Error& reason) {
    inner_.reset();
    failure_ = reason;
  }
  void resume() {
    auto opened = reopen_();
    if (!opened && opened.error().code == EAGAIN) return;
    if (!opened) failure_ = opened.error();
    if (opened) inner_ = std::move(*opened);
  }

 private:
  bool is_open() const { return inner_ && queue_->empty(); }
  template <typename T>
  Callback<Result<T>> counted(Callback<Result<T>> done) {
    ++unanswered_;
    return [self = shared_from_this(), done = std::move(done)](Result<T> answer) mutable {
      --self->unanswered_;
      done(std::move(answer));
    };
  }
  template <typename T, typename Send>
  void pass(Callback<Result<T>> done, Send send) {
    if (is_open()) return send(*inner_, counted(std::move(done)));
    if (failure_) return done(std::unexpected(*failure_));
    queue_->emplace_back(shared_from_this(),
                         [this, done = std::move(done), send = std::move(send)]() mutable {
                           if (failure_) return done(std::unexpected(*failure_));
                           send(*inner_, counted(std::move(done)));
                         });
  }

  std::string name_;
  std::shared_ptr<Queue> queue_;
  Reopen reopen_;
  std::uint64_t size_;
  bool is_read_only_;
  std::shared_ptr<nbd::Export> inner_;  // Null while it is held, and after a failure.
  std::optional<Error> failure_;
  std::size_t unanswered_ = 0;
};

Switchboard::Switchboard(env::Loop& loop) : timer_(loop.timer([this] { poll(); })) {}

Switchboard::~Switchboard() {
  for (auto& [shard, queue] : queues_) queue->clear();
}

std::vector<std::shared_ptr<Switchboard::Line>> Switchboard::lines() {
  std::vector<std::shared_ptr<Line>> live;
  for (const auto& weak : lines_) {
    if (auto line = weak.lock()) live.push_back(std::move(line));
  }
  return live;
}

std::shared_ptr<nbd::Export> Switchboard::plug(std::string name, const std::string& shard,
                                               std::shared_ptr<nbd::Export> inner, Reopen reopen) {
  std::erase_if(lines_, [](const auto& weak) { return weak.expired(); });
  std::shared_ptr<Queue>& queue = queues_[shard];
  if (!queue) queue = std::make_shared<Queue>();
  auto line = std::make_shared<Line>(std::move(name), std::move(inner), std::move(reopen), queue);
  lines_.push_back(line);
  return line;
}

bool Switchboard::is_in_use(const std::string& name) const {
  return std::ranges::any_of(lines_, [&](const auto& weak) {
    const auto line = weak.lock();
    return line && line->name() == name;
  });
}

void Switchboard::hold(Callback<> on_quiet) {
  is_held_ = true;
  on_quiet_ = std::move(on_quiet);
  for (const auto& line : lines()) line->hold();
  timer_->set(0ns);
}

void Switchboard::release() {
  is_held_ = false;
  poll();
}

void Switchboard::cut_off(const std::string& shard, const Error& reason) {
  const auto queue = queues_.find(shard);
  if (queue == queues_.end() || !rule_holds("a-stop-ends-its-connections")) return;
  for (const auto& line : lines()) {
    if (&line->queue() == queue->second.get()) line->cut_off(reason);
  }
}

void Switchboard::poll() {
  const auto all = lines();
  if (is_held_) {
    if (!std::ranges::all_of(all, &Line::is_quiet)) return timer_->set(kPollInterval);
    return std::exchange(on_quiet_, {})();
  }
  for (const auto& line : all) {
    if (line->is_waiting()) line->resume();
  }
  for (auto& [shard, queue] : queues_) {
    // An answer may bring a new request, which queues behind the others.
    while (!queue->empty() && !queue->front().first->is_waiting()) {
      auto [line, send] = std::move(queue->front());
      queue->pop_front();
      send();
    }
  }
  if (std::ranges::any_of(all, &Line::is_waiting)) timer_->set(kPollInterval);
}

}  // namespace tidemark::node
