// Judges which site may answer in a group with a witness, and knows when a source may lack a lease.
//
// - With `promote_after`, no request succeeds in an epoch once one has in a later epoch.
// - A deposed node that reaches the witness is fenced within 5 s.
// - A lost witness alone, or a lost link alone, excuses no wait and no promotion.
#pragma once

#include "simulator/hosts.h"

namespace tidemark::simulator {

class Referee {
 public:
  Referee(Hosts& hosts, Callback<const std::string&> report);  // Idle without a witness.

  void note_epoch(const wire::Epoch& epoch);
  // For a request that is sent now. Call the result if it succeeds, however late.
  Callback<> on_success(const std::string& node, const wire::Epoch& epoch);
  void note_put_back();  // The witness has just been emptied, or gone back to an earlier copy.
  void note_order() { ordered_at_ = now(); }  // An operator is promoting a site.

  bool has_leases() const { return leased_at_ > now() - 1s; }  // By some node's config.
  Nanos last_answer(const std::string& site) const;
  // When the node last had a reason to be without a lease.
  Nanos unleased_at(const std::string& node) const;
  // The witness could not know of that epoch, so it may have vouched for the one before.
  bool is_unwitnessed(std::uint64_t epoch) const;

 private:
  struct Begun {
    wire::Epoch epoch;
    Nanos at{};
    bool is_exclusive = false;
    bool is_unwitnessed = false;
    std::optional<Nanos> first_answer;
  };
  // When each was last so.
  struct Plight {
    Nanos halted{};
    Nanos without_witness{};
    Nanos without_standby{};
    Nanos unleased = Nanos::min();
    Nanos answered = Nanos::min();
  };

  Nanos now() const { return hosts_.world().now(); }
  void watch();
  void note_success(const std::string& node, std::uint64_t epoch, Nanos sent);
  bool reaches_witness(const std::string& node) const;
  bool reaches_standby(const std::string& node) const;
  void follow_witness();
  void check_is_fenced(const std::string& node);
  void check_was_needed(const wire::Epoch& epoch);

  Hosts& hosts_;
  Callback<const std::string&> report_;
  bool is_on_ = !hosts_.config().witness.empty();
  std::map<std::uint64_t, Begun> epochs_;
  std::map<std::string, Plight> plights_;
  Nanos leased_at_ = Nanos::min();   // When some config last had `promote_after`,
  Nanos unbound_at_ = Nanos::min();  // and when some last lacked it.
  Nanos ordered_at_ = Nanos::min();
  bool is_founded_ = false;
  bool is_refused_ = false;
  std::optional<std::uint64_t> put_back_;  // To that founding, until that is noticed.
  Lifetime lifetime_;
};

}  // namespace tidemark::simulator
