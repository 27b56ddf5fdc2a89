// A source shard's connection to its standby: greets it, resumes, and then ships. Loop thread only.
#pragma once

#include <memory>
#include <string>

#include "bandwidth/client.h"
#include "dedup/finder.h"
#include "env/loan.h"
#include "ship/haste.h"
#include "ship/outage_log.h"
#include "ship/outbox.h"
#include "ship/peer_clock.h"
#include "ship/resume.h"
#include "ship/standby_line.h"

namespace tidemark::ship {

class Transmitter;

// A shard that is left behind can still join with the committed cut. A far host learns of its cut
// last, so the others' commit of it often comes first.
std::uint64_t lowest_wanted_cut(const proto::Ack& ack);

struct SenderStatus {
  bool is_connected = false;
  bool is_standby_full = false;
  bool is_standby_sick = false;
  bool is_by_reference = false;
  bool standby_lacks_image = false;  // As it last said.
  bool is_outsider = false;          // Commits do not wait for this shard.
  std::vector<std::uint64_t> standby_members;
  Nanos unacknowledged_for{};
  std::optional<double> compared;
  bool is_falling_behind = false;  // Through its own machine's slowness.
  bool is_hurried = false;         // It was, and has taken the priority of requests.
  std::string problem;
  std::string carrier;  // The node by way of which it ships, if any.
  std::optional<Way> thin_way;
  std::uint64_t committed_cut = 0;
  std::uint64_t committed_lsn = 0;
  std::optional<Nanos> lag;
  std::uint64_t backlog_bytes = 0;
  std::uint64_t oldest_waiting_cut = 0;
  std::uint64_t shipped_bytes = 0;  // Before compression.
  std::uint64_t wire_bytes = 0;
  // While there are two images, the fields above speak of the whole one.
  struct Newest {
    wire::Whole whole;
    std::uint64_t cut = 0;  // Zero if the standby lacks it of this shard.
    std::optional<Nanos> lag;
  };
  std::optional<Newest> newest;

  // Takes what the standby last said of its image.
  void note(const proto::Ack& ack, const StandbyLine& line, const env::Clock& clock);
};

class Sender {
 public:
  // None may destroy the sender before it returns.
  struct Events {
    Callback<wire::Epoch> on_higher_epoch;
    // The standby holds writes that this disk does not. Nothing has been sent, or will be.
    Callback<> on_writes_lost;
    // Again and again while a volume's `is_too_large` is not this.
    Callback<const std::string&, bool> on_fit = [](const std::string&, bool) {};
  };

  // Only this sender may use `finder` while it lives.
  Sender(env::Env env, Outbox& outbox, dedup::Finder& finder, bandwidth::Client& pacing,
         Terms terms, Events events);
  ~Sender();

  // The nodes that hold a copy of the shard. Whichever leads the copies takes the stream.
  void aim_at(std::vector<std::string> nodes) { standby_.aim_at(std::move(nodes)); }
  void set_carriers(std::vector<std::string> nodes) { standby_.set_carriers(std::move(nodes)); }
  // Call when the journal has grown or a cut was decided.
  void on_progress();
  // Commits go on without this shard, as the standby says on the present channel.
  bool is_left_behind() const {
    return transmitter_ && last_ack_->is_outsider() && last_ack_->has_whole();
  }
  SenderStatus status() const;
  // The standby durably holds all up to here. None while that is not known.
  std::optional<Lsn> delivered() const;
  bool is_compared() const { return delivered_ && delivered_->round() != 0; }
  bool is_shipping() const { return transmitter_ != nullptr; }
  bool is_held_by_the_link() const;
  bool awaits_disk() const;

 private:
  void on_dial();
  void on_message(proto::ToSource message);
  void begin_resume(const proto::Ack& ack);
  void begin_shipping(proto::Progress start);
  void on_ack(const proto::Ack& ack);
  void on_silence();
  dedup::Reach reach() const;
  void forget_outage();
  void end_session(const Error& error);

  env::Env env_;
  Outbox& outbox_;
  env::Loan<dedup::Finder> finder_;
  proto::Layout layout_;  // With the volumes that `terms_` leaves out.
  Terms terms_;
  Events events_;
  bandwidth::Allowance allowance_;
  Haste haste_;
  PeerClock standby_clock_;
  std::unique_ptr<Resume> resume_;
  std::unique_ptr<Transmitter> transmitter_;
  std::optional<proto::Ack> last_ack_;
  std::optional<proto::Progress> delivered_;  // Once it is known to be of this history.
  std::uint64_t first_batch_ = 0;             // Of this channel.
  // Since the last delivery. It outlasts a channel, but not the outage that ends a working one.
  std::optional<Nanos> unacknowledged_since_;
  std::optional<Nanos> worked_until_;  // When the last channel ended, if it delivered anything.
  Nanos sends_whole_until_ = Nanos::min();
  std::string problem_;
  OutageLog outage_{env_};
  std::uint64_t shipped_bytes_ = 0;
  std::uint64_t wire_bytes_ = 0;
  StandbyLine standby_;
};

}  // namespace tidemark::ship
