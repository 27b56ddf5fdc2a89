// Makes some volumes on another node equal to an original that stands still. It sends only what
// differs, compressed, and as fast as the link takes it without a queue. Destroying it cancels it.
#pragma once

#include "bandwidth/link_window.h"
#include "ship/catch_up.h"
#include "ship/codec.h"
#include "ship/effort.h"
#include "ship/transfer_protocol.h"

namespace tidemark::ship {

class TransferSender {
 public:
  struct Order {
    std::string shard;
    std::string node;
    std::uint64_t ticket = 0;
    VolumeSizes volumes;
    bool skips_marks = false;  // The receiver keeps what it has of blocks that are lost here.
  };

  // `done` runs later, at most once, and may not destroy this.
  TransferSender(env::Env env, const Original& original, Order order, Callback<Status> done);

  // Bytes a second that are read, and as many that are sent. Zero for no limit.
  void set_rate(std::uint64_t rate) {
    rate_ = rate;
    catch_up_.set_most_read_bytes((rate + 3) / 4);
  }
  std::uint64_t passed_bytes() const { return catch_up_.compared_bytes(); }
  std::uint64_t moved_bytes() const { return moved_bytes_; }

 private:
  Original counting(Original original);
  Nanos time_for(std::uint64_t bytes) const { return Nanos{bytes * (1s / 1ns) / rate_}; }
  void charge(Nanos& due, std::uint64_t bytes) const;
  void pump();
  void ask_digests(const proto::DigestRequest& wanted);
  void encode(Content content);
  void send(proto::Batch head, Bytes body, std::uint64_t plain_bytes);
  void finish(Status outcome);

  env::Env env_;
  Order order_;
  Callback<Status> done_;
  std::uint64_t rate_ = 0;
  Nanos scan_due_ = Nanos::min();
  Nanos send_due_ = Nanos::min();
  std::optional<proto::DigestRequest> unasked_;
  std::size_t reading_ = 0;
  std::size_t encoding_ = 0;
  std::size_t open_batches_ = 0;  // These two count from the reading on.
  std::uint64_t open_bytes_ = 0;
  std::uint64_t link_bytes_ = 0;
  std::uint64_t moved_bytes_ = 0;
  bandwidth::LinkWindow window_;
  Effort effort_;
  Compressor compressor_;  // The worker's.
  std::unique_ptr<env::Timer> timer_;
  TransferLine line_;
  CatchUp catch_up_;
  std::unique_ptr<env::Worker> worker_;
};

}  // namespace tidemark::ship
