// A simulated group with a damaged database, and an operator who rolls it back.
#pragma once

#include "admin/detachment.h"
#include "rejoin/carry_back.h"
#include "restore/rollback.h"
#include "restore/tests/rig.h"
#include "simulator/errand.h"

namespace tidemark::restore {

inline std::string refusal_of(const Status& outcome) {
  return outcome ? "" : outcome.error().message;
}

inline constexpr std::array kVolumes{"s1.log", "s2.data"};  // Of database "split".

// Database "split" has a snapshot "good", and has been damaged since.
class Damaged : public Rig {
 public:
  explicit Damaged(std::uint64_t seed, std::uint64_t data_bytes = 448 * kKiB,
                   const std::function<void(config::Config&)>& edit = {})
      : Rig(seed, config::Mirrors::kAuto, data_bytes, edit) {}

  Status prepare(Nanos keep = {}) {
    TRY(cluster().start());
    run_for(500ms);
    return damage(keep);
  }
  Status damage(Nanos keep = {}) {
    TRY(cluster().catch_up());
    stop_clients();
    good = read("east").value();
    admin::Desk desk = cluster().desk();
    inspect::SiteSnapshots snapshots(desk.env(), cluster().config(), "west");
    TRY(desk.await<Result<history::SnapshotStatus>>(
        [&](const auto& done) { snapshots.create({.name = "good", .keep = keep}, done); }));
    for (const char* volume : kVolumes) TRY(write(volume, 8 * kKiB, 48 * kKiB));
    TRY(write("s2.data", 200 * kKiB, 200 * kKiB));
    damaged = read("east").value();
    return {};
  }

  Status write(const std::string& volume, std::uint64_t offset, std::uint64_t length) {
    const auto opened = open(volume);
    TRY(opened);
    const Bytes data = simulator::fresh_bytes(random(), length);
    return cluster().desk().await<Status>(
        [&](const auto& done) { (*opened)->write(offset, data, false, done); });
  }

  // Fails unless the site serves all of the database.
  Result<Contents> read(const std::string& site) {
    std::map<std::string, std::shared_ptr<nbd::Export>> exports;
    for (const char* volume : kVolumes) {
      for (const std::string& name : cluster().config().nodes_of(site)) {
        if (hosts().node(name) == nullptr) continue;
        if (const auto opened = hosts().node(name)->open(volume)) exports[volume] = *opened;
      }
      if (!exports.contains(volume)) return fail("{} is not served", volume);
    }
    Contents contents;
    for (const auto& [name, volume] : exports) {
      const auto data = cluster().desk().await<Result<Bytes>>(
          [&](const auto& done) { volume->read(0, volume->size(), done); });
      TRY(data);
      contents[name] = *data;
    }
    return contents;
  }

  using Target = decltype(RollbackOrder::to);
  Status run(admin::Desk& desk, const Target& to) {
    auto confirm = [this](const RollbackPlan& shown) {
      last_plan = shown;
      return Status{};
    };
    meter = {.rate = rate};
    return roll_back(desk, {cluster().source(), {"split"}, to, age, without_volumes},
                     {confirm, [this](const auto&) { return stop_engines(); }, [] {}}, meter);
  }
  Status run(const Target& to) {
    admin::Desk desk = cluster().desk();
    return run(desk, to);
  }
  std::unique_ptr<simulator::Errand> begin_for(Nanos time, const Target& to = "good") {
    return std::make_unique<simulator::Errand>(cluster().world(), [=, this](auto& errand) {
      last_outcome = errand.interrupt_after(time, [&] {
        admin::Desk desk(
            cluster().console("east").env(), cluster().config(),
            [&](const auto& begin) { errand.await(begin); }, [](const std::string&) {});
        return run(desk, to);
      });
    });
  }
  Status leave_half_done(const Target& to = "good") {
    fake::Delay& delay = cluster().network().own_route("east-2").delay;
    const fake::Delay usual = delay;
    stop_engines = [&] {
      delay = {600ms, 601ms};
      return Status{};
    };
    auto errand = begin_for(10min, to);
    TRY(await("some data", [&] { return meter.progress.moved_bytes > 0 || errand->is_done(); }));
    errand.reset();
    TRY(last_outcome);
    stop_engines = [] { return Status{}; };
    delay = usual;
    run_for(5s);
    return read("east") ? fail("it has ended") : Status{};
  }
  Status promote(const std::string& site) {
    simulator::Console& console = cluster().console(site);
    console.begin_promotion();
    TRY(await("the promotion", [&] { return !console.is_busy(); }));
    return console.outcome();
  }
  Status attach(bool takes_a_mix = false) {
    admin::Desk desk = cluster().desk();
    return admin::attach(desk, cluster().source(), {"split"}, true, takes_a_mix,
                         rejoin::ending_mixes_at(desk));
  }
  Status remove(const std::string& snapshot) {
    admin::Desk desk = cluster().desk();
    inspect::SiteSnapshots snapshots(desk.env(), desk.config(), "west");
    TRY(desk.await<Result<history::SnapshotList>>(
        [&](const auto& done) { snapshots.remove(snapshot, false, done); }));
    return {};
  }
  Status reload(const std::function<void(config::Config&)>& change) {
    config::Config file = cluster().config();
    change(file);
    cluster().edit(std::move(file));
    stop_clients();
    admin::Desk desk = cluster().desk();
    TRY(hosts().reload(desk));
    run_for(3s);
    return {};
  }
  void restart(const std::string& site) {
    for (const std::string& node : cluster().config().nodes_of(site)) {
      cluster().machine(node).power_cut();
      hosts().start(node);
      run_for(5s);
    }
  }
  void leave_room(std::uint64_t bytes) {
    fake::Disk& disk = cluster().machine("west-1").disk();
    // It keeps a journal free, and one more for each shard with a snapshot.
    const auto journals = 1 + cluster().hosts().node("west-1")->status({}).shards_size();
    disk.faults().capacity = disk.bytes_used() + journals * cluster().config().journal_size + bytes;
  }
  fake::Random& random() { return cluster().world().random(); }

  Contents good;
  Contents damaged;
  RollbackPlan last_plan;
  Status last_outcome;
  Meter meter;
  std::uint64_t rate = 0;
  std::optional<Nanos> age;
  std::set<std::string> without_volumes;
  std::function<Status()> stop_engines = [] { return Status{}; };
};

}  // namespace tidemark::restore
