// resync: an outage of many journals' worth of writes, and the way back while they go on at 90% of
// the link. On the way it may kill a node of each site, or end with a failover.
#include "bench/backlog_setup.h"
#include "bench/scenario.h"
#include "config/quantity.h"
#include "workload/system.h"

namespace tidemark::bench {
namespace {

constexpr int kPatience = 3;  // Times what the resync of the worst data should take.

struct Plan {
  double journals = 20;
  double of_link = kResyncOfLink;
  std::optional<double> promote_at;  // Each is the share of the backlog that has gone by then.
  std::optional<double> kill_at;
};

class Resync {
 public:
  Resync(Rig& rig, const Setup& setup, const Plan& plan) : rig_(rig), setup_(setup), plan_(plan) {}

  Result<Figures> measure() {
    TRY(suffer_outage());
    const auto last_silent = wait_for_channel();
    TRY(last_silent);
    if (plan_.kill_at) TRY(kill_nodes(*plan_.kill_at));
    const auto last = plan_.promote_at ? wait_for_share(*plan_.promote_at) : wait_for_end();
    TRY(last);
    auto load = rig_.end_load();
    TRY(load);
    const Nanos took = last->at - link_back_.at;
    figures_["resync"] = {
        {plan_.promote_at ? "ended_by_failover_after_seconds" : "took_seconds", to_seconds(took)},
        {"backlog_left_bytes", last->backlog_bytes},
        {"highest_lag_seconds", to_seconds(load->lag[name_of(lab::Site::kWest)].lag.max)},
        {"link_bytes_per_second",
         ratio(last->link_bytes - link_back_.link_bytes, to_seconds(took))},
        {"link_busy_share", ratio(last->link_bytes - link_back_.link_bytes,
                                  to_seconds(took) * setup_.link_bytes_per_second())}};
    const double draining = to_seconds(last->at - last_silent->at);
    figures_["resync"]["reconnected_after_seconds"] = to_seconds(last_silent->at - link_back_.at);
    figures_["resync"]["link_since_then_bytes_per_second"] =
        ratio(last->link_bytes - last_silent->link_bytes, draining);
    figures_["source_disks"] = disk_reads_between(link_back_, *last);
    figures_["writes"] = figures_of(*load);
    if (!plan_.promote_at) TRY(count_repeats(*load));
    const auto image = rig_.fail_over(!plan_.promote_at);
    TRY(image);
    figures_["image"] = *image;
    return figures_;
  }

 private:
  Status suffer_outage() {
    const auto journal = config::parse_size(setup_.lab.journal_size);
    TRY(journal);
    const double rate = plan_.of_link * setup_.link_bytes_per_second();
    const double seconds = plan_.journals * setup_.lab.hosts * static_cast<double>(*journal) / rate;
    const Nanos outage = 1ms * std::llround(seconds * 1e3);
    limit_ = 1min + outage * std::llround(kPatience * kResyncOfLink / (1 - kResyncOfLink));
    TRY(rig_.set_link_up(false));
    TRY(rig_.start_load(rate));
    const auto reading = rig_.wait_for(outage);
    TRY(reading);
    link_back_ = *reading;
    figures_["outage"] = {{"journals_of_writes", plan_.journals},
                          {"length_seconds", seconds},
                          {"backlog_bytes", link_back_.backlog_bytes}};
    return rig_.set_link_up(true);
  }

  // A short resync must not be rounded up to whole seconds, but a reading dials every node.
  Nanos pause() const { return std::min<Nanos>(1s, 20ms * setup_.lab.hosts); }

  // The last reading before any shard has shipped again.
  Result<Reading> wait_for_channel() {
    Reading silent = link_back_;
    auto has_shipped = [&](const Reading& reading) {
      if (reading.sum(&ShardReading::shipped_bytes) > silent.sum(&ShardReading::shipped_bytes)) {
        return true;
      }
      silent = reading;
      return false;
    };
    TRY(rig_.wait_until(limit_, has_shipped, pause()));
    return silent;
  }

  Result<Reading> wait_for_share(double share) {
    return rig_.wait_until(limit_, [&](const Reading& reading) {
      // A node that did not answer is missing from the backlog.
      return std::ssize(reading.shards) == setup_.lab.hosts &&
             reading.backlog_bytes <= (1 - share) * link_back_.backlog_bytes;
    });
  }

  Result<Reading> wait_for_end() {
    return rig_.wait_until(limit_, &Reading::is_caught_up, pause());
  }

  // The busiest source, and a standby that holds other shards than that source's.
  Status kill_nodes(double share) {
    const auto before = wait_for_share(share);
    TRY(before);
    const auto victims =
        rig_.lab().select({"east-0", rig_.lab().layout().nodes_of(lab::Site::kWest).back().name});
    TRY(victims);
    TRY(rig_.lab().kill(*victims));
    // The source's counter dies with it. Since it was read, it sent at most what the link carried.
    uncounted_bytes_ =
        before->shards.at("mbx000").shipped_bytes + link_bytes(rig_.lab()) - before->link_bytes;
    return rig_.lab().start(*victims);
  }

  Status count_repeats(const workload::LoadReport& load) {
    const Nanos ended = workload::boot_time();
    const auto drained = rig_.wait_until(
        limit_, [&](const Reading& reading) { return reading.has_committed(ended); });
    TRY(drained);
    const double excess = drained->sum(&ShardReading::shipped_bytes) + uncounted_bytes_ -
                          static_cast<double>(load.bytes);
    figures_["resync"]["sent_beyond_written_bytes"] = excess;
    figures_["resync"]["of_the_backlog_share"] = ratio(excess, link_back_.backlog_bytes);
    return {};
  }

  Rig& rig_;
  const Setup& setup_;
  const Plan& plan_;
  Figures figures_;
  Nanos limit_{};
  Reading link_back_;
  double uncounted_bytes_ = 0;
};

}  // namespace

void add_resync(CLI::App& bench) {
  const auto plan = std::make_shared<Plan>();
  CLI::App& command = add_scenario(
      bench, "resync", "An outage, and the resync while writes go on at 90% of the link",
      backlog_setup(), [plan](const Setup& setup) {
        return Rig::with(setup, [&](Rig& rig) { return Resync(rig, setup, *plan).measure(); });
      });
  command
      .add_option("--journals", plan->journals, "The outage's writes, in all the journals' size")
      ->check(CLI::Range(0.1, 1000.0))
      ->capture_default_str();
  command.add_option("--of-link", plan->of_link, "The rate of writes, as a share of the link's")
      ->check(CLI::Range(0.001, kResyncOfLink))
      ->capture_default_str();
  command.add_option("--promote-at", plan->promote_at, "Fail over when this share of it is done")
      ->check(CLI::Range(0.0, 0.99));
  command
      .add_option("--kill-at", plan->kill_at, "Kill and start a node of each site at this share")
      ->check(CLI::Range(0.0, 0.99));
}

}  // namespace tidemark::bench
