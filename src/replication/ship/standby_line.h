// The source's channel to a shard's standby: finds the copy that takes the stream, and greets it.
// It takes a sound one that holds the committed cut at once, and else the better of the two. It
// leaves a copy that is not in step as soon as the other is current and further on, and a way
// that is thin as soon as another is known not to be. It leaves a silent copy on the other's word.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "env/dialer.h"
#include "ship/lookout.h"
#include "ship/protocol.h"
#include "ship/thin_route.h"

namespace tidemark::ship {

class Detour;
class Hedge;

class StandbyLine {
 public:
  struct Events {
    Callback<> on_dial;
    Callback<proto::ToSource> on_message;   // Never a refusal.
    Callback<Error> on_close;               // Also after hang_up(). A redial follows.
    Callback<wire::Epoch> on_higher_epoch;  // Or a later owner. May not destroy the line.
    std::function<Lsn()> listed_from;       // If given: a copy that holds less must be compared.
    Callback<const std::string&> on_too_large;  // If given: no copy can hold this volume.
    std::function<RunEnds()> run_ends;          // If given: for the hello.
  };

  StandbyLine(env::Env env, Terms terms, Events events);
  ~StandbyLine();

  void aim_at(std::vector<std::string> nodes);
  // Nodes of this site by way of which it may call, if it has no route itself.
  void set_carriers(std::vector<std::string> nodes);
  std::string carrier() const;  // Empty while the channel is direct.
  ThinRoute& thin_route() { return thin_route_; }
  const ThinRoute& thin_route() const { return thin_route_; }
  void send(env::Message message) { dialer_.send(std::move(message)); }
  void hang_up(const Error& reason);
  // The copy in use owes an answer, and has said nothing for too long. Call it again and again.
  void suspect_silence();
  const std::string& node() const { return dialer_.node(); }
  // Since the last ack a copy has answered that cannot vouch for the image, and no other has.
  bool doubts_image() const { return has_heard_doubt_ && tried_in_vain_.size() >= nodes_.size(); }
  // The shards that the standby's whole image covers, as it last said. Empty if it has not.
  const std::vector<std::uint64_t>& members() const { return members_; }

 private:
  // How fit a copy is to take the stream, and among those that are behind, how far it has come.
  using Rank = std::pair<int, Lsn>;

  void greet();
  void on_message(const env::Message& message);
  Rank rank_of(const proto::Ack& ack) const;
  void look_out(const proto::Ack& ack);
  bool is_best_copy(const proto::Ack& first_ack);
  void note_unusable();
  void note_image(const proto::ToSource& message);
  void note_too_large(const proto::Refusal& refusal);
  void try_next_copy(Nanos delay);
  void turn_to_next_copy(Nanos delay);  // Over the hedge's channel, if that has been answered.
  std::vector<Way> other_ways();
  void take(const Way& way);
  void leave_silent_copy();

  Terms terms_;
  Events events_;
  std::vector<std::string> nodes_;
  std::string home_;
  bool has_chosen_ = false;
  std::map<std::string, Rank> ranks_;  // Of the copies seen since the last choice.
  int brief_refusals_ = 0;
  std::string sick_;  // The copy that last refused for that reason, until another is chosen.
  std::string last_chosen_;
  proto::Progress last_held_;  // By that copy, until it has been tried again.
  std::size_t closes_ = 0;     // Since a copy last answered.
  std::vector<std::uint64_t> members_;
  std::set<std::string> tried_in_vain_;
  bool has_heard_doubt_ = false;
  std::map<std::string, std::set<std::string>> too_large_;  // By each copy's last answer.
  std::unique_ptr<Hedge> hedge_;
  std::unique_ptr<Detour> detour_;
  env::Dialer dialer_;
  Lookout lookout_;
  ThinRoute thin_route_;
};

}  // namespace tidemark::ship
