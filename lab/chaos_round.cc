#include "lab/chaos_round.h"

#include <future>
#include <thread>

#include "lab/fingerprint.h"
#include "lab/group_files.h"
#include "lab/host_loss.h"
#include "lab/stamp.h"

namespace tidemark::lab {
namespace {

using workload::boot_time;
using enum Site;

constexpr const char* kNewVolume = "new.data";
constexpr std::uint64_t kGrowth = 1 * kMiB;

bool any_fault(const Fault& /*fault*/) { return true; }
bool outside_the_east(const Fault& fault) { return !fault.is_in(kEast); }

bool loses_a_disk(const Act& act, Site site) {
  return std::ranges::any_of(act.faults, [&](const Fault& fault) {
    return fault.is_in(site) && fault.loses_a_nodes_data();
  });
}

class Round {
 public:
  Round(const Plan& plan, const Lab& lab, Examiner& examiner)
      : plan_(plan),
        lab_(lab),
        examiner_(examiner),
        storm_(lab, [&](const std::string& line) { examiner.note(line); }) {}

  Result<Outcome> play() {
    examiner_.note(plan_.describe());
    TRY(survive(plan_.recoverable, kEast));
    for (const Reload& reload : plan_.reloads) TRY(change_volumes(reload));
    if (plan_.host_loss) {
      const auto ending =
          play_host_loss(*plan_.host_loss, plan_.last.phases.back(), lab_, examiner_);
      TRY(ending);
      outcome_.lost_host = *ending;
    }
    if (plan_.has_drill) TRY(start_drill());
    TRY(suffer_disaster());
    TRY(fail_over());
    if (outcome_.failed_over) TRY(serve_from(kWest));
    if (outcome_.failed_over && plan_.return_trip) TRY(fail_back(*plan_.return_trip));
    outcome_.acknowledged = examiner_.acknowledged();
    return outcome_;
  }

 private:
  Members members_of(Site site) const { return *lab_.select({name_of(site)}); }

  using Step = std::function<Status()>;

  // `amid` begins with the faults, and `after` once they have healed.
  Status survive(const Act& act, Site source, const Step& amid = {}, const Step& after = {}) {
    const auto load = examiner_.under_load(source, act.phases, [&]() -> Status {
      auto errand = std::async(std::launch::async, [&] { return amid ? amid() : Status(); });
      TRY(storm_.rage(act.faults, act.time, source));
      TRY(storm_.heal(any_fault));
      TRY(errand.get());
      TRY(lab_.check_running(storm_.unharmed()));
      const Nanos healed = boot_time();
      if (after) TRY(after());
      TRY(examiner_.wait_until_caught_up(other(source)));
      outcome_.recovery = std::max(outcome_.recovery, boot_time() - healed);
      if (plan_.verifies) TRY(examiner_.order({"verify", "--rate", "1GB/s"}, other(source)));
      return examiner_.wait_for_every_copy(other(source));
    });
    TRY(load);
    if (act.spares(source)) TRY(check_unharmed(*load));
    TRY(examiner_.check(source, true));
    return {};
  }

  // The first reload may fail for the faults, and a node that they restart reads the file itself.
  Status change_volumes(const Reload& reload) {
    const std::uint64_t stamped = new_volume_size_;
    new_volume_size_ = reload.kind == Reload::Kind::kRemove ? 0 : stamped + kGrowth;
    const auto edit_and_reload = [&]() -> Status {
      std::this_thread::sleep_for(reload.at);
      TRY(new_volume_size_ == 0
              ? remove_volume(lab_.layout(), plan_.reloaded_shard, kNewVolume)
              : set_volume(lab_.layout(), plan_.reloaded_shard, kNewVolume, new_volume_size_));
      examiner_.interrupt({"reload", "--yes"}, kEast, reload.act.time - reload.at);
      return {};
    };
    TRY(survive(reload.act, kEast, edit_and_reload, [&]() -> Status {
      TRY(examiner_.order({"reload", "--yes"}, kEast));
      TRY(examiner_.wait_until_serving(kEast));
      if (new_volume_size_ != 0)
        TRY(stamp(examiner_.exports_of(kEast), kNewVolume, stamped, kGrowth));
      return examiner_.wait_until_protected(kWest);
    }));
    return check_new_volume(examiner_.exports_of(kEast));
  }

  Status check_new_volume(const Result<workload::Exports>& exports) const {
    return new_volume_size_ == 0 ? Status() : check_stamps(exports, kNewVolume, new_volume_size_);
  }

  // It is left running, and must not hinder the promotion.
  Status start_drill() {
    Result<std::string> exports;
    TRY(examiner_.under_load(kEast, {plan_.last.phases.back()}, [&]() -> Status {
      std::this_thread::sleep_for(200ms);
      TRY(exports = examiner_.order({"drill", "start"}, kWest));
      return examiner_.wait_until_caught_up(kWest);
    }));
    TRY(examiner_.check_drill(*exports));
    return check_new_volume(workload::parse_exports(*exports));
  }

  Status suffer_disaster() {
    TRY(examiner_.under_load(kEast, plan_.last.phases, [&]() -> Status {
      TRY(storm_.rage(plan_.last.faults, plan_.last.time, kEast));
      TRY(lab_.check_running(storm_.unharmed()));
      examiner_.note("the east dies");
      for (const Member& node : lab_.layout().nodes_of(kEast)) {
        if (plan_.between_deaths == 0ns) break;
        TRY(lab_.kill({node}));
        std::this_thread::sleep_for(plan_.between_deaths);
      }
      return lab_.kill(members_of(kEast));
    }));
    return {};
  }

  Result<std::string> promote() const {
    std::vector<std::string> verb{"promote", "--yes"};
    const auto lacks_etcd = [](const Fault& fault) {
      return fault.is_in(kWest) && fault.victim == Victim::kEtcd;
    };
    if (!storm_.has_open(lacks_etcd)) return examiner_.order(verb, kWest);
    verb.emplace_back("--without-etcd");
    const auto status = lab_.status(kWest, true);
    TRY(status);
    for (const Member& node : lab_.layout().nodes_of(kWest)) {
      if (status->value("nodes", nlohmann::json()).contains(node.name)) continue;
      verb.push_back("--without-node=" + node.name);  // Safe, as no promotion was tried before.
    }
    return examiner_.order(verb, kWest);
  }

  // The first try is amid the west's faults, where the status's word is put to the test.
  Status fail_over() {
    auto status = lab_.status(kWest);
    TRY(status);
    examiner_.note(status->dump());
    if (status->at("promotable") != true) {
      TRY(storm_.heal(outside_the_east));
      const bool lost_a_disk = loses_a_disk(plan_.last, kWest);
      const Nanos settled = boot_time() + 3s;
      TRY(examiner_.wait_for(kWest, "promotable", [&](const auto& now) {
        status = now;
        return now.at("promotable") == true || (lost_a_disk && boot_time() > settled);
      }));
      if (status->at("promotable") != true && !promote()) return {};
    }
    if (const auto promoted = promote(); !promoted) {
      return fail("the status said {}\nbut {}", status->dump(), promoted.error().message);
    }
    const auto report = examiner_.check(kWest, false);
    TRY(report);
    const workload::Loss& loss = report->loss;
    if (loss.writes > 0 && Nanos(loss.oldest_acknowledged_boot_ns) < recovery_point(*status)) {
      return fail("the status said {}\nbut the image lacks {}", status->dump(), loss.oldest);
    }
    examiner_.note_disaster();
    if (plan_.return_trip) TRY(promoted_ = take_fingerprint(examiner_.exports_of(kWest)));
    outcome_.failed_over = true;
    outcome_.lag_samples = report->lag_samples;
    outcome_.lost_seconds = loss.seconds;
    return storm_.heal(outside_the_east);
  }

  Status serve_from(Site site) {
    TRY(examiner_.wait_until_serving(site));
    const auto load = examiner_.under_load(site, {plan_.last.phases.back()}, [] {
      std::this_thread::sleep_for(300ms);
      return Status();
    });
    TRY(load);
    TRY(check_unharmed(*load));
    TRY(examiner_.check(site, true));
    TRY(check_new_volume(examiner_.exports_of(site)));
    return lab_.check_running(members_of(site));
  }

  // The promoted image and the salvage together must hold every write that the east acknowledged.
  Status salvage() {
    const Path folder = lab_.layout().dir / "salvage";
    TRY(examiner_.order({"salvage", "--out", folder}, kEast));
    TRY(check_salvage(folder, *promoted_, examiner_.exports_of(kEast)));
    return examiner_.check_deposed(kEast);
  }

  // The east holds writes that the west never got, and the checker knows each of them.
  Status fail_back(const Act& act) {
    examiner_.note("the east returns");
    TRY(lab_.start(members_of(kEast)));
    TRY(storm_.heal(any_fault));
    TRY(examiner_.wait_until_fenced(kEast));
    if (examiner_.order({"promote", "--yes"}, kEast)) return fail("the deposed east was promoted");
    if (!loses_a_disk(plan_.last, kEast)) TRY(salvage());
    TRY(examiner_.order({"rejoin", "--yes", "--no-wait"}, kEast));
    TRY(survive(act, kWest));
    TRY(examiner_.order({"switchover", "--yes"}, kEast));
    TRY(examiner_.check(kEast, true));
    TRY(serve_from(kEast));
    TRY(examiner_.wait_until_caught_up(kWest));
    outcome_.failed_back = true;
    return {};
  }

  const Plan& plan_;
  const Lab& lab_;
  Examiner& examiner_;
  Storm storm_;
  Outcome outcome_;
  std::uint64_t new_volume_size_ = 0;
  Result<Fingerprint> promoted_;
};

}  // namespace

Result<Outcome> play_round(const Plan& plan, const Path& dir, Nanos patience) {
  const auto lab = Lab::up(dir, plan.lab, 120s);
  TRY(lab);
  Examiner examiner(*lab, plan.load, patience);
  auto outcome = Round(plan, *lab, examiner).play();
  if (!outcome) examiner.keep_evidence();
  return outcome;
}

}  // namespace tidemark::lab
