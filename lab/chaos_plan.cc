#include "lab/chaos_plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>

namespace tidemark::lab {
namespace {

// The mail mix at the burst's rate is 10 MB/s before compression.
constexpr double kCalmRate = 500;
constexpr double kBurstRate = 3700;
constexpr std::uint64_t kLinkBytesPerSecond = 5'000'000;

// The standard's distributions differ between libraries, and a seed must mean one thing.
class Dice {
 public:
  explicit Dice(std::uint64_t seed) : random_(seed) {}
  int between(int least, int most) {
    return least + static_cast<int>(random_() % (most - least + 1));
  }
  Nanos between(Nanos least, Nanos most) {
    return 1ms * between(static_cast<int>(least / 1ms), static_cast<int>(most / 1ms));
  }
  bool one_in(int count) { return between(1, count) == 1; }
  template <typename T>
  T pick(const std::vector<T>& choices) {
    return choices[random_() % choices.size()];
  }

 private:
  std::mt19937_64 random_;
};

Options draw_lab(Dice& dice) {
  Options lab{.hosts = dice.between(1, 4), .standby_nodes = dice.between(1, 3)};
  lab.databases = dice.between(lab.hosts, 2 * lab.hosts);
  lab.split = lab.hosts > 1 && !dice.one_in(4);
  lab.volume_size = dice.pick<std::string>({"2MiB", "8MiB", "32MiB"});
  lab.journal_size = dice.pick<std::string>({"1MiB", "1MiB", "2MiB", "8MiB"});
  if (dice.one_in(2)) lab.save_size = dice.pick<std::string>({"64KiB", "1MiB"});
  lab.disk_size = "256MiB";
  lab.link = {{dice.pick<Nanos>({2ms, 35ms, 35ms, 80ms})}, kLinkBytesPerSecond};
  return lab;
}

workload::LoadOptions draw_load(Dice& dice) {
  using enum workload::Durability;
  return {.content = dice.pick<workload::Content>(
              {workload::Content::kMail, workload::Content::kEncrypted}),
          .durability = dice.pick<workload::Durability>({kLogFua, kLogFua, kFua, kFlush, kPlain}),
          .overwrite = !dice.one_in(4),
          .chain_share = 0.6,
          .read_share = 0.2,
          .zeroing_share = dice.pick<double>({0, 0.05}),
          .lag_interval = 30ms};
}

Fault draw_fault(Dice& dice, const Options& lab, Nanos act_time,
                 const std::vector<FaultKind>& table = fault_kinds()) {
  std::vector<const FaultKind*> kinds;
  for (const FaultKind& kind : table) kinds.insert(kinds.end(), kind.weight, &kind);
  Fault fault{.kind = dice.pick(kinds)};
  fault.victim = dice.pick(fault.kind->victims);
  fault.site = dice.one_in(2) ? Site::kEast : Site::kWest;
  const int nodes = fault.site == Site::kEast ? lab.hosts : lab.standby_nodes;
  fault.index = dice.between(1, fault.victim == Victim::kEtcdMember ? kEtcdMembers : nodes) - 1;
  fault.at = dice.between(0s, act_time * 4 / 5);
  fault.lasts = dice.one_in(3) ? dice.between(10ms, 300ms) : dice.between(300ms, 3s);
  return fault;
}

Act draw_act(Dice& dice, const Options& lab, Nanos time, int faults,
             const std::function<bool(const Fault&)>& allowed) {
  Act act{.time = time};
  act.phases = {{kCalmRate, dice.between(100ms, time * 2 / 3)},
                {kBurstRate, dice.between(100ms, 1500ms)},
                {kCalmRate, 1h}};
  while (std::ssize(act.faults) < faults) {
    Fault fault = draw_fault(dice, lab, time);
    // The rarest states lie just after a fault begins or heals, so some aim there.
    if (!act.faults.empty() && dice.one_in(3)) {
      const Fault& earlier = act.faults.back();
      fault.at = earlier.at + (dice.one_in(2) ? earlier.lasts : 0ns) + dice.between(0ms, 200ms);
    }
    if (fault.at < time && allowed(fault)) act.faults.push_back(fault);
  }
  std::ranges::sort(act.faults, {}, &Fault::at);
  return act;
}

// The loss of a source's disk is a disaster already, so it is left out.
Act draw_recoverable_act(Dice& dice, const Options& lab, Site source, Nanos time, int most_faults) {
  const bool spares_the_source = dice.one_in(3);
  return draw_act(
      dice, lab, time, dice.between(most_faults / 2, most_faults), [&](const Fault& fault) {
        return !fault.is_in(source) || (!spares_the_source && !fault.loses_a_nodes_data());
      });
}

// Some last long enough for a shard to be left behind.
void draw_sicknesses(Dice& dice, Plan& plan) {
  plan.lab.file_system = "ext4";
  plan.lab.disk_size = "512MiB";
  Act& act = plan.recoverable;
  const Nanos early = std::exchange(act.time, 10s);
  for (int count = dice.between(1, 3); count > 0; --count) {
    Fault& fault = act.faults.emplace_back(draw_fault(dice, plan.lab, early, sickness_kinds()));
    fault.lasts = dice.between(500ms, 8s);
  }
  std::ranges::sort(act.faults, {}, &Fault::at);
}

void draw_reloads(Dice& dice, Plan& plan) {
  plan.reloaded_shard = fmt::format("mbx{:03}", dice.between(1, plan.lab.hosts) - 1);
  for (int kind = 0, count = dice.between(1, 3); kind < count; ++kind) {
    plan.reloads.push_back({static_cast<Reload::Kind>(kind), dice.between(0s, 1s),
                            draw_recoverable_act(dice, plan.lab, Site::kEast, 2s, 4)});
  }
}

HostLoss draw_host_loss(Dice& dice, const Options& lab) {
  return {.index = dice.between(1, lab.hosts) - 1,
          .is_clean = dice.one_in(3),
          .loses_disk = lab.hosts == 1 || dice.one_in(2),
          .at = dice.between(50ms, 500ms),
          .interrupted_after = dice.between(10ms, 400ms)};
}

std::string describe_loss(const HostLoss& loss) {
  return fmt::format("\n  east-{} is {}, and {}", loss.index, loss.is_clean ? "stopped" : "killed",
                     loss.loses_disk ? "restored on an empty disk" : "detached");
}

std::string describe_act(std::string_view title, const Act& act) {
  std::string text = fmt::format("\n  {}, {:.2f} s, with a burst at {:.2f} s for {:.2f} s:", title,
                                 to_seconds(act.time), to_seconds(act.phases[0].duration),
                                 to_seconds(act.phases[1].duration));
  for (const Fault& fault : act.faults) text += "\n    " + fault.describe();
  return text;
}

std::string describe_reloads(const Plan& plan) {
  constexpr std::array kVerbs{"gains", "grows", "loses"};
  std::string text;
  for (const Reload& reload : plan.reloads) {
    text +=
        describe_act(fmt::format("{} {} a volume at {:.2f} s", plan.reloaded_shard,
                                 kVerbs.at(std::to_underlying(reload.kind)), to_seconds(reload.at)),
                     reload.act);
  }
  return text;
}

}  // namespace

bool Act::spares(Site site) const {
  return std::ranges::none_of(faults, [&](const Fault& fault) { return fault.is_in(site); });
}

Plan plan_round(std::uint64_t seed) {
  Dice dice(seed);
  Plan plan{.seed = seed, .lab = draw_lab(dice), .load = draw_load(dice)};
  plan.load.seed = seed + 1;  // Zero would ask for a fresh one.
  plan.recoverable = draw_recoverable_act(dice, plan.lab, Site::kEast, 4s, 9);
  const Nanos time = dice.between(1s, 3500ms);
  plan.last = draw_act(dice, plan.lab, time, dice.between(1, 5), [](const Fault&) { return true; });
  if (dice.one_in(2)) plan.between_deaths = dice.between(10ms, 200ms);
  if (dice.one_in(2)) plan.return_trip = draw_recoverable_act(dice, plan.lab, Site::kWest, 2s, 4);
  if (dice.one_in(5)) plan.lab.settings.emplace_back("replication.target_copies=1");
  plan.lab.settings.push_back("replication.mirrors=" +
                              dice.pick<std::string>({"on", "on", "auto", "off"}));
  plan.has_drill = dice.one_in(3);
  plan.verifies = dice.one_in(2);
  if (dice.one_in(2)) draw_reloads(dice, plan);
  if (dice.one_in(2)) plan.host_loss = draw_host_loss(dice, plan.lab);
  if (dice.one_in(3)) draw_sicknesses(dice, plan);
  return plan;
}

std::string Plan::describe() const {
  return fmt::format(
             "seed {}: {} hosts, {} standby nodes, {} databases{}, {} volumes, {} journals, "
             "{} saved, {} ms apart; {}",
             seed, lab.hosts, lab.standby_nodes, lab.databases.value_or(0),
             lab.split ? " (split)" : "", lab.volume_size, lab.journal_size,
             lab.save_size.value_or("all"), lab.link.passage.round_trip / 1ms,
             fmt::join(lab.settings, " ")) +
         describe_act("Faults that heal", recoverable) +
         (verifies ? "\n  A comparison of the sites" : "") + describe_reloads(*this) +
         (host_loss ? describe_loss(*host_loss) : "") + (has_drill ? "\n  A drill" : "") +
         describe_act("Before the east dies", last) +
         (return_trip ? describe_act("While it rejoins", *return_trip) : "");
}

}  // namespace tidemark::lab
