#include "scale/model.h"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "node/host.h"
#include "scale/ports.h"
#include "simulator/hosts.h"
#include "simulator/shape.h"

namespace tidemark::scale {
namespace {

constexpr Nanos kOneWay = 17500us;
constexpr Nanos kWarmUp = 1500ms;
constexpr std::size_t kWriteBytes = 512;
constexpr double kBusiestWeight = 5.8;  // 9% of the writes, with sixty hosts.
constexpr int kMostNodesAsked = 12;

std::string east(int index) { return fmt::format("east-{}", index); }

simulator::Shape shape_of(const Plan& plan) {
  return {.east_nodes = plan.hosts,
          .west_nodes = std::max(plan.hosts / 5, 3),
          .shards = plan.hosts,
          .data_bytes = kPlaces * kPlaceBytes,
          .journal_bytes = 8 * kMiB,
          .cut_period = plan.cut_period,
          .mirrors = plan.has_mirrors ? config::Mirrors::kAuto : config::Mirrors::kOff};
}

class Model {
 public:
  explicit Model(const Plan& plan)
      : plan_(plan),
        network_(plan.is_lan ? kLan : kJittery),
        world_(plan.seed),
        delays_{fake::Random(plan.seed * 7919)},
        load_{fake::Random(plan.seed * 104729)},
        fate_{fake::Random(plan.seed * 31)},
        ledger_(plan.hosts),
        hosts_(world_, simulator::config_of(shape_of(plan))) {}

  Result<Figures> run() {
    equip_machines();
    TRY(start());
    from_ = world_.now() + kWarmUp;
    to_ = from_ + plan_.length;
    write();
    if (plan_.pause_gap > 0ns) pause_a_machine();
    world_.run_for(kWarmUp);
    while (world_.now() < to_) {
      world_.run_for(delays_.random.between(2ms, 6ms));
      figures_.lags.push_back(reported_lag());
      ledger_.note_lag(world_.now(), figures_.lags.back());
    }
    world_.run_for(300ms);
    return sum_up();
  }

 private:
  void equip_machines() {
    const bool is_lan = plan_.is_lan;
    for (const auto& [name, node] : hosts_.config().nodes) {
      ports_.try_emplace(name, network_, fate_.lognormal(network_.unevenness));
      fake::Machine& machine = world_.machine(name);
      machine.clock().set_drift_ppm(fate_.even() * 100 - 50);
      machine.timing() = {.timer_lateness = {0us, is_lan ? 100us : 300us},
                          .urgent_job = {150us, 500us},
                          .background_job = {50us, 500us},
                          .done = {5us, 60us},
                          .slow_job_chance = is_lan ? 0.001 : 0.003,
                          .slow_job = {500us, is_lan ? 2ms : 4ms}};
    }
    for (const char* site : {"east", "west"}) {
      world_.etcd(site).faults().latency =
          is_lan ? fake::Delay{300us, 900us} : fake::Delay{1500us, 4ms};
    }
    world_.network().inside_sites().delay = {};
    world_.network().between_sites().delay = {kOneWay, kOneWay};
    world_.network().between_sites().bytes_per_second = 0;
    world_.network().tap([this](const auto& route, env::Message& sent) { carry(route, sent); });
    world_.etcd("west").on_write([this](const std::string& key, const env::Entry& entry) {
      wire::SiteRecord record;
      if (key.ends_with("record") && record.ParseFromString(entry.value)) {
        ledger_.note_commit(record.committed());
      }
    });
  }

  void carry(const fake::Network::Route& route, const env::Message& message) {
    const Nanos now = world_.now();
    const bool crosses = route.from[0] != route.to[0];
    if (route.from != route.to) {
      const Nanos link = crosses ? kOneWay : 0ns;
      const Nanos left = ports_.at(route.from).pass(now, delays_);
      const Nanos arrives = ports_.at(route.to).pass(left + link, delays_);
      world_.machine(route.from).timing().network = arrives - link - now;
    }
    if (route.service == "cut" && now >= from_ && now < to_) ++cut_messages_;
    constexpr std::string_view kShipping = "ship/s";
    if (from_ == Nanos::max() || !crosses || route.is_reply) return;
    ship::proto::ToStandby sent;
    if (route.service.starts_with(kShipping) && sent.ParseFromString(message.head) &&
        sent.has_batch()) {
      ledger_.note_batch(std::stoi(route.service.substr(kShipping.size())), sent.batch(), now);
    }
  }

  bool open_volumes() {
    for (int next = static_cast<int>(volumes_.size()); next < plan_.hosts; ++next) {
      if (hosts_.node(east(next)) == nullptr) return false;
      const auto opened = hosts_.host(east(next))->open(fmt::format("s{}.data", next));
      if (!opened) return false;
      volumes_.push_back(*opened);
    }
    return true;
  }

  Status start() {
    hosts_.start_the_dead();
    while (!open_volumes()) {
      if (world_.now() > 2min) return fail("the group did not start");
      world_.run_for(500ms);
    }
    world_.run_for(3s);
    const std::string leader = hosts_.node(east(0))->membership()->leader();
    const int busiest = (std::stoi(leader.substr(5)) + plan_.hosts / 2) % plan_.hosts;
    ports_.at(leader).set_slowness(1);
    ports_.at(east(busiest)).set_slowness(network_.busiest);
    double sum = 0;
    for (int host = 0; host < plan_.hosts; ++host) {
      sum += host == busiest ? kBusiestWeight : 0.95 * fate_.lognormal(0.3);
      weights_up_to_.push_back(sum);
    }
    return {};
  }

  void write() {
    if (world_.now() < to_) world_.after(load_.gap(plan_.writes_per_second), [this] { write(); });
    const double drawn = load_.even() * weights_up_to_.back();
    const auto host =
        static_cast<int>(std::ranges::lower_bound(weights_up_to_, drawn) - weights_up_to_.begin());
    const std::size_t index = ledger_.writes(host).size();
    ledger_.writes(host).push_back({world_.now()});
    world_.machine(east(host)).env().loop.post([this, host, index] {
      Bytes data(kWriteBytes, '\0');
      for (std::size_t at = 0; at < data.size(); at += sizeof(std::uint64_t)) {
        const std::uint64_t word = load_.random.next();
        std::memcpy(&data[at], &word, sizeof word);
      }
      auto done = [this, host, index](const Status& status) {
        if (status) ledger_.writes(host)[index].answered = world_.now();
      };
      volumes_[host]->write(index % kPlaces * kPlaceBytes, data, true, done);
    });
  }

  void pause_a_machine() {
    world_.after(fate_.gap(static_cast<double>(ports_.size()) / to_seconds(plan_.pause_gap)),
                 [this] { pause_a_machine(); });
    fake::Machine& machine = world_.machine(fate_.random.pick(ports_).first);
    const double length_ms = std::min(10 * std::pow(fate_.even(), -1 / 1.3), 160.0);
    if (machine.is_paused()) return;
    machine.pause();
    world_.after(duration_cast<Nanos>(1ms * length_ms), [&machine] { machine.resume(); });
  }

  // As `status` does: the least figure that stands if any one node is wrong.
  Nanos reported_lag() const {
    std::vector<Nanos> figures(2, 1h);
    for (int index = 0; index < std::min(shape_of(plan_).west_nodes, kMostNodesAsked); ++index) {
      const node::Node* node = hosts_.node(fmt::format("west-{}", index));
      if (node == nullptr) continue;
      Nanos& least = figures.emplace_back(1h);
      for (const auto status = node->status({}); const auto& shard : status.shards()) {
        if (shard.has_lag_ns() && shard.is_in_step()) {
          least = std::min(least, Nanos(shard.lag_ns()));
        }
      }
    }
    std::ranges::sort(figures);
    return figures[1];
  }

  Figures sum_up() {
    std::size_t writes = 0;
    std::uint64_t holds = 0;
    for (int host = 0; host < plan_.hosts; ++host) {
      writes += ledger_.writes(host).size();
      for (const Ledger::Write& write : ledger_.writes(host)) {
        if (write.submitted < from_) continue;
        figures_.writes.push_back(std::min(write.answered, world_.now()) - write.submitted);
      }
      const node::Node* node = hosts_.node(east(host));
      if (node == nullptr) continue;
      const auto cuts = node->status({}).cuts();
      holds = std::accumulate(cuts.holds().begin(), cuts.holds().end(), holds);
      figures_.longest_hold = std::max(figures_.longest_hold, Nanos(cuts.longest_hold_ns()));
    }
    std::ranges::sort(figures_.lags);
    std::ranges::sort(figures_.writes);
    figures_.held_share = static_cast<double>(holds) / static_cast<double>(writes);
    figures_.cut_messages_per_second = cut_messages_ / to_seconds(plan_.length);
    figures_.verdict = ledger_.judge(from_, to_);
    return std::move(figures_);
  }

  Plan plan_;
  NetworkModel network_;
  fake::World world_;
  Dice delays_;
  Dice load_;
  Dice fate_;
  Ledger ledger_;
  Figures figures_;
  std::map<std::string, Port> ports_;
  std::vector<double> weights_up_to_;  // By host.
  Nanos from_ = Nanos::max();
  Nanos to_ = Nanos::max();
  double cut_messages_ = 0;
  simulator::Hosts hosts_;
  std::vector<std::shared_ptr<nbd::Export>> volumes_;
};

}  // namespace

Result<Figures> run(const Plan& plan) { return Model(plan).run(); }

}  // namespace tidemark::scale
