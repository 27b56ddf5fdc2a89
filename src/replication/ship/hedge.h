// Finds out whether the copy that takes a stream has gone silent, long before its channel closes.
// Loop thread only.
//
// A late receipt may be the link's fault. So it calls the other copy, which knocks at its partner
// from inside their site: see standby/knock.h. The question leaves both copies as they are. If the
// partner is silent there too, the stream goes on over the channel that asked.
#pragma once

#include "env/env.h"
#include "ship/protocol.h"
#include "ship/tunnel.h"

namespace tidemark::ship {

class Hedge final : public NetworkLayer {
 public:
  // `terms` must outlive it. `on_silent` should connect to the other copy through this at once.
  Hedge(env::Env env, const Terms& terms, Callback<> on_silent);

  // The copy in use has acknowledged all up to `held`. Does nothing while it is asking or resting.
  void ask(const std::string& other, Lsn held);
  void stop();

  std::unique_ptr<env::Channel> connect(const std::string& node, const std::string& service,
                                        env::ChannelOptions options,
                                        env::ChannelEvents events) override;

 private:
  void send_question();
  void on_answer(const env::Message& message);

  env::Env env_;
  const Terms& terms_;
  Callback<> on_silent_;
  Lsn held_{};
  std::string other_;
  std::unique_ptr<env::Channel> channel_;
  bool is_answered_ = false;  // And the channel waits to be taken.
  Nanos rests_until_ = Nanos::min();
  std::unique_ptr<env::Timer> timer_;
};

}  // namespace tidemark::ship
