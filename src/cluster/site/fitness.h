// How fit a site's nodes are to lead. Every cut and every commit waits for the leader's loop, so
// what counts is the time that a loop loses to stalls, beside what is usual in its site.
#pragma once

#include <map>
#include <string>

#include "env/env.h"
#include "site/site.pb.h"

namespace tidemark::site {

// What a leader knows of the other nodes. Those of 0.3.0 and earlier report no fitness.
class Followers {
 public:
  void add(const std::string& node, const proto::Report& report);

  double usual_stalling() const;
  bool would_lead_better(double leaders_stalling) const;
  // The one that stalls least, of those that are not far from etcd. Empty if there is none.
  // `favourite` is kept unless it stalls far more than that one.
  std::string fittest(const std::string& favourite = "") const;

 private:
  std::map<std::string, proto::Fitness> known_;
  bool is_empty_ = true;
};

bool stalls_far_more(double stalling, double usual_stalling);

// Measures this node's stalls, and tells when they have cost its site more than a new leader would.
class StallMeter {
 public:
  // `on_worse`: stalling() is well above what was last reported.
  StallMeter(env::Env env, Callback<> on_worse);

  double stalling() const { return stalling_; }  // As a share of the last few seconds.
  void note_reported() { reported_ = stalling_; }

  void begin_term();
  // At each beat of a term. The stalls beyond the usual, as a share of a change's price: 0 to 1.
  double weigh(double usual_stalling);
  // The next change must be worth more, in case it is leading that makes a node stall.
  void note_change();

 private:
  void tick();
  int doublings() const;

  env::Env env_;
  Callback<> on_worse_;
  std::unique_ptr<env::Timer> timer_;
  Nanos ticked_at_;
  Nanos run_since_pause_ = 1h;
  double stalling_ = 0;
  double reported_ = 0;
  Nanos unweighed_{};  // Lost since `weighed_at_`.
  Nanos weighed_at_{};
  Nanos excess_{};
  int doublings_ = 0;  // Of a change's price, at `changed_at_`.
  Nanos changed_at_{};
};

}  // namespace tidemark::site
