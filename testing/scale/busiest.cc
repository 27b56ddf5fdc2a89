#include "scale/busiest.h"

#include <algorithm>
#include <deque>

#include "env/lane.h"
#include "node/host.h"
#include "scale/ports.h"
#include "simulator/hosts.h"
#include "simulator/shape.h"

namespace tidemark::scale {
namespace {

constexpr const char* kHost = "east-0";
constexpr const char* kNeighbour = "east-1";
constexpr simulator::Shape kShape{
    .west_nodes = 1, .data_bytes = 4 * kMiB, .journal_bytes = 64 * kMiB, .standby_copies = 1};
constexpr Nanos kOneWay = 17500us;
constexpr Nanos kWarmUp = 500ms;
constexpr Nanos kSync = 700us;            // With its job, about 1 ms.
constexpr Nanos kClientsTurn = 20us;      // For each write that it sends.
constexpr Nanos kWayToTheClient = 100us;  // And back.

class Model {
 public:
  explicit Model(const BusiestPlan& plan)
      : plan_(plan),
        world_(plan.seed),
        delays_{fake::Random(plan.seed * 7919)},
        load_{fake::Random(plan.seed * 104729)},
        hosts_(world_, simulator::config_of(kShape)) {}

  Result<BusiestFigures> run() {
    equip_machines();
    TRY(start());
    from_ = world_.now() + kWarmUp;
    to_ = from_ + plan_.length;
    fall_due();
    while (world_.now() < to_) {
      world_.run_for(1ms);
      const Nanos there = cross(kHost, kNeighbour, world_.now());
      figures_.round_trips.push_back(cross(kNeighbour, kHost, there) - world_.now());
    }
    while (in_flight_ > 0 && world_.now() < to_ + 1min) world_.run_for(10ms);
    if (in_flight_ > 0 || has_failed_) return fail("a write was not answered");
    for (auto* times : {&figures_.since_due, &figures_.since_sent, &figures_.round_trips}) {
      std::ranges::sort(*times);
    }
    figures_.frames_per_second = frames_ / to_seconds(plan_.length);
    return std::move(figures_);
  }

 private:
  void equip_machines() {
    for (const auto& [name, node] : hosts_.config().nodes) {
      ports_.try_emplace(name, kJittery, name == kHost ? plan_.slowness : 1);
      world_.machine(name).timing() = {.timer_lateness = {0us, 300us},
                                       .urgent_job = {150us, 500us},
                                       .done = {5us, 60us},
                                       .slow_job_chance = 0.003,
                                       .slow_job = {500us, 4ms},
                                       .disk = kSync};
    }
    world_.network().inside_sites().delay = {};
    world_.network().between_sites().delay = {kOneWay, kOneWay};
    world_.network().between_sites().bytes_per_second = 0;
    world_.network().tap([this](const auto& route, env::Message& sent) { carry(route, sent); });
  }

  Nanos cross(const std::string& from, const std::string& to, Nanos time) {
    return ports_.at(to).pass(ports_.at(from).pass(time, delays_), delays_);
  }

  void carry(const fake::Network::Route& route, const env::Message& message) {
    const Nanos now = world_.now();
    if (route.from == route.to) return;
    world_.machine(route.from).timing().network = cross(route.from, route.to, now) - now;
    const bool is_frame = !route.is_reply && message.head.starts_with(env::kFrameMark);
    if (is_frame && route.from == kHost && now >= from_ && now < to_) ++frames_;
  }

  Status start() {
    hosts_.start_the_dead();
    while (!volume_) {
      if (world_.now() > 2min) return fail("the group did not start");
      world_.run_for(500ms);
      if (hosts_.node(kHost) == nullptr) continue;
      volume_ = hosts_.host(kHost)->open("s0.data").value_or(nullptr);
    }
    world_.run_for(5s);
    return {};
  }

  void fall_due() {
    const Nanos now = world_.now();
    if (now >= to_) return;
    const double surge = now % 2s < 250ms ? 1.5 : 1;
    world_.after(load_.gap(plan_.writes_per_second * surge), [this] { fall_due(); });
    waiting_.push_back(now);
    send();
  }

  void send() {
    for (; !waiting_.empty() && in_flight_ < plan_.depth; waiting_.pop_front()) {
      ++in_flight_;
      busy_until_ = std::max(busy_until_, world_.now()) + kClientsTurn;
      world_.after(busy_until_ + kWayToTheClient - world_.now(),
                   [this, due = waiting_.front(), sent = world_.now()] {
                     world_.machine(kHost).env().loop.post([=, this] { write(due, sent); });
                   });
    }
  }

  void write(Nanos due, Nanos sent) {
    const std::uint64_t offset = writes_++ % (kShape.data_bytes / data_.size()) * data_.size();
    volume_->write(offset, data_, true, [=, this](const Status& status) {
      has_failed_ |= !status;
      if (due >= from_) {
        figures_.since_due.push_back(world_.now() - due);
        figures_.since_sent.push_back(world_.now() - sent);
      }
      --in_flight_;
      send();
    });
  }

  BusiestPlan plan_;
  fake::World world_;
  Dice delays_;
  Dice load_;
  BusiestFigures figures_;
  std::map<std::string, Port> ports_;
  Bytes data_ = Bytes(plan_.write_bytes, 'm');
  Nanos from_ = Nanos::max();
  Nanos to_ = Nanos::max();
  double frames_ = 0;
  std::deque<Nanos> waiting_;  // When each fell due.
  int in_flight_ = 0;
  Nanos busy_until_{};  // The client.
  std::uint64_t writes_ = 0;
  bool has_failed_ = false;
  simulator::Hosts hosts_;
  std::shared_ptr<nbd::Export> volume_;
};

}  // namespace

Result<BusiestFigures> run(const BusiestPlan& plan) { return Model(plan).run(); }

}  // namespace tidemark::scale
