#include "lab/host_loss.h"

#include <thread>

namespace tidemark::lab {
namespace {

using enum Site;

class Mishap {
 public:
  Mishap(const HostLoss& loss, const workload::Phase& load, const Lab& lab, Examiner& examiner)
      : loss_(loss),
        load_(load),
        lab_(lab),
        examiner_(examiner),
        host_{lab.layout().nodes_of(kEast).at(loss.index)} {}

  Result<std::string> play() {
    TRY(loss_.loses_disk ? restore() : detach());
    TRY(examiner_.wait_until_protected(kWest));
    TRY(examiner_.check(kEast, true));
    TRY(examiner_.order({"verify", "--rate", "1GB/s"}, kWest));
    TRY(lab_.check_running(lab_.layout().active()));
    return ending_;
  }

 private:
  Status lose_under_load(const std::function<Status()>& then) {
    TRY(examiner_.under_load(kEast, {load_}, [&]() -> Status {
      std::this_thread::sleep_for(loss_.at);
      examiner_.note(host_[0].name + " goes away");
      TRY(loss_.is_clean ? lab_.stop(host_) : lab_.kill(host_));
      TRY(then());
      return examiner_.wait_until_protected(kWest);
    }));
    return {};
  }

  // With a stand-in there is nothing to detach. The group must go on in both cases.
  Status detach() {
    return lose_under_load([&]() -> Status {
      examiner_.interrupt({"detach", "--yes"}, kEast, loss_.interrupted_after);
      const auto said = examiner_.report_of({"detach", "--yes"}, kEast);
      TRY(said);
      const Nanos now = workload::boot_time();
      TRY(examiner_.wait_for(kWest, "going on without " + host_[0].name,
                             [&](const auto& status) { return has_passed(status, now); }));
      const auto status = lab_.status(kWest);
      TRY(status);
      const bool is_detached = !status->at("unprotected_volumes").empty();
      if (!is_detached && !said->at("shards").empty()) {
        return fail("after a detach the west claims every volume: {}", status->dump());
      }
      ending_ = is_detached ? "was detached" : "had a stand-in";
      return lab_.start(host_);
    });
  }

  Status replace_disk() {
    TRY(lab_.wipe(host_));
    return lab_.start(host_);
  }

  // Without --yes it promises to lose nothing, or else to change nothing: the disk is then put
  // back. The checker cannot judge databases that go back alone, so --yes is tried at rest.
  Status restore() {
    bool would_lose = false;
    TRY(lose_under_load([&]() -> Status {
      TRY(lab_.snapshot(host_));
      TRY(replace_disk());
      examiner_.interrupt({"restore"}, kEast, loss_.interrupted_after);
      const auto said = examiner_.report_of({"restore"}, kEast);
      TRY(said);
      would_lose = said->at("outcome") == "needs-yes";
      if (!would_lose) return {};
      TRY(lab_.roll_back(host_));
      return lab_.start(host_);
    }));
    ending_ = would_lose ? "was restored with --yes" : "was restored under load";
    if (!would_lose) return {};
    TRY(examiner_.wait_until_caught_up(kWest));
    TRY(replace_disk());
    examiner_.interrupt({"restore", "--yes"}, kEast, loss_.interrupted_after);
    TRY(examiner_.order({"restore", "--yes"}, kEast));
    return {};
  }

  const HostLoss& loss_;
  const workload::Phase& load_;
  const Lab& lab_;
  Examiner& examiner_;
  Members host_;
  std::string ending_;
};

}  // namespace

Result<std::string> play_host_loss(const HostLoss& loss, const workload::Phase& load,
                                   const Lab& lab, Examiner& examiner) {
  return Mishap(loss, load, lab, examiner).play();
}

}  // namespace tidemark::lab
