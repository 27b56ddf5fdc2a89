// A network for one shard's calls to the standby, which go by way of a neighbour while this node
// has no route there; or for its calls to the leader, by way of the other site.
// A wrong guess costs only a change of channel.
//
//   When                                      | It probes                 | And then
//   ------------------------------------------|---------------------------|-----------------------
//   a direct channel has closed               | through the next carriers | if that works, goes on
//   a carrier has reached the standby         | directly                  | if that fails, uses it
//   every few seconds while it uses a carrier | directly                  | if that works, stops
//
// It first probes through one carrier, and then through several at once from all over the site: a
// whole rack may have lost its route. A link that is down makes no detour, and neither does its
// return.
#pragma once

#include <map>

#include "env/env.h"
#include "ship/tunnel.h"

namespace tidemark::ship {

class Detour final : public NetworkLayer {
 public:
  // Where channels often close for other reasons, it probes only while no new one is answered.
  enum class Need { kUsual, kSeldom };

  // `on_better_way` should drop the present channel, and call again.
  Detour(env::Env env, Callback<> on_better_way, Need need = Need::kUsual);

  void start_afresh();  // Forgets its carrier, for a caller that turns to another node.

  // For later channels. It tries no direct way until let_go(), or until that carrier fails.
  void keep_to(const std::string& carrier);
  void let_go();
  // One or two from all over the site, and others the next time.
  std::vector<std::string> draw_carriers();

  void set_carriers(std::vector<std::string> nodes) { carriers_ = std::move(nodes); }
  // One channel at a time, which must not outlive this.
  std::unique_ptr<env::Channel> connect(const std::string& node, const std::string& service,
                                        env::ChannelOptions options,
                                        env::ChannelEvents events) override;
  // Of the present channel, once that has been answered. Empty if it is direct.
  std::string carrier() const { return is_answered_ && is_carried_ ? carrier_ : ""; }

 private:
  std::unique_ptr<env::Channel> knock(const std::string& carrier, env::ChannelOptions options,
                                      env::ChannelEvents events);
  std::unique_ptr<env::Channel> connect_carried(env::ChannelEvents events);
  void on_close();
  void probe();
  void probe_through(const std::string& carrier);
  void probe_directly(Nanos patience, Callback<bool> done);
  env::ChannelEvents ending_the_probe(const std::string& carrier, Callback<bool> done);
  void use(const std::string& carrier);

  env::Env env_;
  Callback<> on_better_way_;
  Need need_;
  std::vector<std::string> carriers_;
  std::size_t rounds_ = 0;  // Of probes through carriers, since a direct channel was answered.
  std::size_t draws_ = 0;
  std::string carrier_;  // For new channels.
  // These four are of the last channel.
  std::string node_;
  std::string service_;
  bool is_carried_ = false;
  bool is_answered_ = false;
  int closes_ = 0;  // Of carried channels, since one was last answered.
  Nanos next_probe_{};
  std::map<std::string, std::unique_ptr<env::Channel>> probes_;  // By carrier. Empty: direct.
  std::unique_ptr<env::Timer> timer_;
};

}  // namespace tidemark::ship
