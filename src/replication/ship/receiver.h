// The standby's end of one channel: checks and unpacks batches into the inbox, and acknowledges
// them once they are durable. Destroying it drops what it has not yet journaled.
#pragma once

#include <deque>

#include "compare/answerer.h"
#include "dedup/resolver.h"
#include "ship/codec.h"
#include "ship/inbox.h"

namespace tidemark::ship {

class Receiver {
 public:
  struct Events {
    Callback<env::Message> send;
    Callback<Error> on_error;                                         // May destroy this object.
    Callback<const Pieces&, ByteView, const proto::Batch&> on_batch;  // It was just appended.
    // If not null, no more than this is acknowledged.
    std::move_only_function<const proto::Progress*()> confirmed;
    Callback<const proto::ChangesRequest&, Callback<proto::Changes>> changes;
    std::move_only_function<bool()> is_sick;
    bool is_from_partner = false;  // That hears of commits by itself.
  };

  // `worker` decompresses. `terms` must outlive it.
  Receiver(env::Env env, Inbox& inbox, env::Worker& worker, const Terms& terms, Events events);

  void on_message(proto::ToStandby message, Bytes body);
  // Call once after construction, and whenever the inbox has changed.
  void on_inbox_change();

  bool has_greeted() const { return acknowledged_.has_value(); }
  void refuse(const Error& reason) { events_.on_error(reason); }
  bool is_full() const { return !unpacked_.empty(); }
  std::optional<Nanos> reading_since() const { return resolver_.reading_since(); }
  std::uint64_t waiting_bytes() const;  // Of the data that has come and is not yet journaled.

 private:
  struct Batch {
    proto::Batch head;
    Pieces pieces;
    Bytes data;
    std::shared_ptr<dedup::Assembly> assembly;

    bool is_packed() const { return head.is_compressed() || head.has_references(); }
    Status unpack(Decompressor& decompressor);
  };

  struct Question {
    proto::DigestRequest request;
    std::uint64_t after_batches = 0;
  };

  Status take(proto::Batch head, Bytes body);
  void answer_in_turn();
  void answer(const proto::DigestRequest& request);
  void drop_removed_volumes(Batch& batch) const;
  void stop_gathering();
  void unpack_more();
  void unpack_together(std::vector<Batch> batches);
  void refuse_references(const Error& error);
  void acknowledge();

  env::Env env_;
  Inbox& inbox_;
  env::Worker& worker_;
  const Terms& terms_;
  Events events_;
  VolumeSizes bounds_;  // Of what a batch may write.
  std::shared_ptr<Decompressor> decompressor_ = std::make_shared<Decompressor>();
  dedup::Resolver resolver_;
  std::deque<Batch> arrived_;
  std::size_t admitted_ = 0;  // The first so many that have arrived are in the resolver's hands.
  std::uint64_t arrived_bytes_ = 0;
  std::size_t gathered_ = 0;  // The last so many wait for another, to share its wake-ups and sync.
  std::uint64_t gathered_bytes_ = 0;
  std::unique_ptr<env::Timer> gather_timer_ = env_.loop.timer([this] { stop_gathering(); });
  std::size_t unpacking_ = 0;
  std::deque<Batch> unpacked_;        // Waiting for room in the journal.
  std::optional<Question> question_;  // It waits for the batches that came before it.
  std::optional<compare::Answerer> answerer_;
  // What the last ack said: batches taken, lowest live cut, committed cut, full, sick.
  std::optional<std::tuple<std::uint64_t, std::uint64_t, std::uint64_t, bool, bool>> acknowledged_;
  proto::Progress acknowledged_progress_;
  std::vector<std::uint64_t> acknowledged_members_;
  std::uint64_t arrived_count_ = 0;
  std::uint64_t appended_ = 0;
  Lifetime lifetime_;
};

}  // namespace tidemark::ship
