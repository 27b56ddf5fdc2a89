#include "bench/rig.h"

#include "bench/placement.h"
#include "config/load.h"
#include "config/quantity.h"
#include "lab/network.h"
#include "lab/scratch.h"
#include "workload/check.h"
#include "workload/system.h"

namespace tidemark::bench {
namespace {

using lab::Site;

constexpr Nanos kStartLimit = 10min;

Result<lab::Lab> start_together(const lab::Path& dir, const Setup& setup) {
  const auto fragmented = config::parse_size(setup.volumes.fragmented);
  TRY(fragmented);
  auto lab = lab::Lab::create(dir, setup.lab);
  TRY(lab);
  if (setup.volumes.is_cold) TRY(fragment_volumes(lab->layout(), *fragmented));
  TRY(lab->start(lab->layout().active()));
  return lab;
}

// Runs `work` on a lab that has been started, and on the load's cores.
Status in_lab(const Setup& setup, const std::function<Status(Result<lab::Lab>)>& work) {
  const auto together = [&](const lab::Path& dir) { return work(start_together(dir, setup)); };
  if (setup.placement == Placement::kTogether) return lab::in_scratch_folder("bench", together);
  if (setup.placement == Placement::kInMemory) {
    return lab::in_scratch_folder("bench", together, kMemory);
  }
  const CorePlan plan(allowed_cores(), setup.lab);
  const OnCores load(plan.load);
  return lab::in_scratch_folder("host", [&](const lab::Path& disk) {
    const auto apart = [&](const lab::Path& memory) {
      return work(start_apart(memory, disk, setup.disk_site, setup.lab, plan));
    };
    return lab::in_scratch_folder("bench", apart, kMemory);
  });
}

}  // namespace

Result<Figures> check_image(const workload::Exports& exports, const std::string& record,
                            bool expect_all) {
  const auto report =
      workload::run_check({.exports = exports, .record = record, .expect_all = expect_all});
  TRY(report);
  if (!report->passed()) return fail("the image is WRONG: {}", report->violation);
  return Figures{{"verdict", "passed"},
                 {"verified_bytes", report->bytes_verified},
                 {"lost_seconds", report->loss.seconds},
                 {"lags_audited", report->lag_samples}};
}

Result<Figures> Rig::with(const Setup& setup, const std::function<Result<Figures>(Rig&)>& measure) {
  Figures figures;
  TRY(in_lab(setup, [&](Result<lab::Lab> lab) -> Status {
    TRY(lab);
    TRY(lab->wait_until_ready(kStartLimit));
    Rig rig(setup, std::move(*lab));
    if (setup.volumes.is_cold) {
      auto cold = ColdDisks::start(rig.lab_.layout(), setup.volumes.read_time);
      TRY(cold);
      rig.cold_ = std::move(*cold);
    }
    const auto found = measure(rig);
    TRY(found);
    figures = *found;
    figures["timeline"] = rig.timeline_;
    return {};
  }));
  return figures;
}

Rig::Rig(const Setup& setup, lab::Lab lab)
    : setup_(setup), lab_(std::move(lab)), began_at_(workload::boot_time()) {}

Status Rig::set_link_up(bool is_up) const { return lab::set_link_cut(lab_.layout().slot, !is_up); }

Result<workload::Exports> Rig::exports() const {
  auto volumes = workload::site_exports(lab_.layout().config_file(), name_of(source_));
  if (!volumes || setup_.placement != Placement::kOneHost) return volumes;
  const auto config = config::load_config(lab_.layout().config_file());
  TRY(config);
  const auto& loaded = config->shards.begin()->second.volumes;
  std::erase_if(*volumes, [&](const workload::Export& found) {
    return std::ranges::count(loaded, found.volume, &config::Volume::name) == 0;
  });
  return volumes;
}

Status Rig::start_load(double first_bytes_per_second, Nanos first_time, double bytes_per_second) {
  workload::LoadOptions options = setup_.load;
  options.config_path = lab_.layout().config_file();
  options.relocate = [this] { return exports(); };
  const auto volumes = exports();
  TRY(volumes);
  options.exports = *volumes;
  options.record = record();
  const double write_bytes = workload::mean_write_bytes(options.mix);
  options.phases = {{first_bytes_per_second / write_bytes, first_time},
                    {bytes_per_second / write_bytes, kUntilEnded}};
  if (first_time == 0ns) options.phases.erase(options.phases.begin());
  if (is_replicating()) options.watch_lag = {name_of(Site::kWest)};
  return load_.start(std::move(options));
}

Result<Reading> Rig::read() {
  if (lab::is_interrupted()) return fail("interrupted");
  auto reading = take_reading(lab_, source_);
  TRY(reading);
  timeline_.push_back(
      {{"at_seconds", to_seconds(reading->at - began_at_)},
       {"state", reading->state},
       {"lag_seconds", reading->lag_seconds ? Figures(*reading->lag_seconds) : Figures()},
       {"backlog_bytes", reading->backlog_bytes},
       {"saved_bytes", reading->saved_bytes},
       {"disk_reads", reading->disk_reads.requests},
       {"link_bytes", reading->link_bytes},
       {"shipped_bytes", reading->sum(&ShardReading::shipped_bytes)}});
  return reading;
}

Result<Reading> Rig::wait_for(Nanos time) {
  const Nanos end = workload::boot_time() + time;
  // A reading dials every node, so those between the first and the last are kept few.
  const Nanos step = std::max<Nanos>(1s, 100ms * setup_.lab.hosts);
  while (workload::boot_time() + 2 * step < end) {
    std::this_thread::sleep_for(step);
    TRY(read());
  }
  std::this_thread::sleep_for(end - workload::boot_time());
  return read();
}

Result<Reading> Rig::wait_until(Nanos limit, const std::function<bool(const Reading&)>& done,
                                Nanos pause) {
  const Nanos end = workload::boot_time() + limit;
  while (true) {
    auto reading = wait_for(pause);
    if (!reading || done(*reading)) return reading;
    if (reading->at > end) {
      return fail("after {} the east is still {}, with a backlog of {}",
                  config::format_duration(limit), reading->state,
                  config::format_size(std::llround(reading->backlog_bytes)));
    }
  }
}

Result<Reading> Rig::wait_for_standby(Nanos limit) const {
  const Nanos began = workload::boot_time();
  while (workload::boot_time() < began + limit) {
    if (lab::is_interrupted()) return fail("interrupted");
    auto west = take_reading(lab_, Site::kWest);
    if (!west || west->has_committed(began)) return west;
  }
  return fail("after {} the west has not caught up", config::format_duration(limit));
}

Result<Nanos> Rig::promote() {
  TRY(lab_.kill(*lab_.select({name_of(Site::kEast)})));
  const Nanos asked_at = workload::boot_time();
  TRY(lab::run(lab_.site_command("tidemark", "promote", Site::kWest, {"--yes"})));
  source_ = Site::kWest;
  const Nanos took = workload::boot_time() - asked_at;
  cold_.reset();
  return took;
}

Result<Figures> Rig::check(bool expect_all) const {
  const auto volumes = exports();
  TRY(volumes);
  return check_image(*volumes, record(), expect_all);
}

Result<Figures> Rig::fail_over(bool expect_all) {
  const auto took = promote();
  TRY(took);
  auto figures = check(expect_all);
  TRY(figures);
  (*figures)["promotion_seconds"] = to_seconds(*took);
  return figures;
}

Result<Figures> Rig::check_last_copy() {
  if (is_replicating()) return fail_over(false);
  cold_.reset();
  return check(true);
}

}  // namespace tidemark::bench
