// A source shard's connection to its target: greets it, resumes, and then ships. Loop thread only.
#pragma once

#include <memory>
#include <string>

#include "pace/client.h"
#include "ship/outage_log.h"
#include "ship/outbox.h"
#include "ship/resume.h"
#include "ship/target_line.h"
#include "ship/transmitter.h"

namespace tidemark::ship {

struct SenderStatus {
  bool is_connected = false;
  bool is_target_full = false;
  bool is_by_reference = false;
  bool target_lacks_image = false;  // As it last said.
  bool is_outsider = false;         // Commits do not wait for this shard.
  std::optional<double> compared;
  std::string problem;
  std::uint64_t committed_cut = 0;
  std::uint64_t committed_lsn = 0;
  std::optional<Nanos> lag;
  std::uint64_t backlog_bytes = 0;
  std::uint64_t oldest_waiting_cut = 0;
  std::uint64_t shipped_bytes = 0;  // Before compression.
  std::uint64_t wire_bytes = 0;

  // Takes what the target last said of its image.
  void note(const proto::Ack& ack, const env::Clock& clock);
};

class Sender {
 public:
  // Neither may destroy the sender before it returns.
  struct Events {
    Callback<wire::Epoch> on_higher_epoch;
    // The target holds writes that this disk does not. Nothing has been sent, or will be.
    Callback<> on_writes_lost;
  };

  Sender(env::Env env, Outbox& outbox, pace::Client& pacing, Terms terms, Events events);

  // The nodes that hold a copy of the shard. Whichever leads the copies takes the stream.
  void aim_at(std::vector<std::string> nodes) { target_.aim_at(std::move(nodes)); }
  // Call when the journal has grown or a cut was decided.
  void on_progress();
  SenderStatus status() const;
  // The target durably holds all up to here. None while that is not known.
  std::optional<Lsn> delivered() const;

 private:
  void on_dial();
  void on_message(proto::ToSource message);
  void begin_resume(const proto::Ack& ack);
  void begin_shipping(proto::Progress start);
  void on_ack(const proto::Ack& ack);
  void end_session(const Error& error);

  env::Env env_;
  Outbox& outbox_;
  Terms terms_;
  Events events_;
  pace::Allowance allowance_;
  std::unique_ptr<env::Worker> worker_;
  PeerClock target_clock_;
  std::unique_ptr<Resume> resume_;
  std::unique_ptr<Transmitter> transmitter_;
  std::optional<proto::Ack> last_ack_;
  std::optional<proto::Progress> delivered_;  // Once it is known to be of this history.
  std::uint64_t first_batch_ = 0;             // Of this channel.
  std::string problem_;
  OutageLog outage_{env_};
  std::uint64_t shipped_bytes_ = 0;
  std::uint64_t wire_bytes_ = 0;
  TargetLine target_;
};

}  // namespace tidemark::ship
