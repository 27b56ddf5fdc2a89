// A member's channel to one leader's clock: greets it, and times the exchanges. Loop thread only.
#pragma once

#include <optional>
#include <string>

#include "cut/clock_bound.h"
#include "cut/cuts.h"
#include "cut/protocol.h"
#include "env/dialer.h"

namespace tidemark::cut {

class Line {
 public:
  // Each may aim the line elsewhere.
  struct Events {
    Callback<> on_welcome;
    Callback<const wire::ToMember&, std::optional<Exchange>> on_news;
    Callback<> on_lost;  // It dials again.
  };

  // `options` outlives this.
  Line(env::Env env, const Options& options, Events events);

  // Empty: at nobody. `hello` says why, until the node has answered.
  void aim_at(const std::string& node, wire::Hello hello = {}, Nanos delay = 0ns);
  void probe(Nanos bound_width);
  void send(const wire::ToLeader& message);

  const std::string& node() const { return dialer_.node(); }
  std::optional<Term> term() const { return term_; }
  bool is_probing() const { return probed_at_.has_value(); }

 private:
  void forget();
  void greet();
  void on_message(const env::Message& message);
  void give_up(const std::string& reason);

  env::Env env_;
  const Options& options_;
  Events events_;
  env::Dialer dialer_;
  wire::Hello hello_;
  std::string logged_reason_;

  // Of the present channel.
  std::optional<Term> term_;
  std::optional<Nanos> probed_at_;  // One probe is in flight at most.
};

}  // namespace tidemark::cut
