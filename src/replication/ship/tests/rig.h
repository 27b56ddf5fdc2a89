// A source shard's outbox, resume and feed, in front of copies that are strings. The test decides
// when each batch, acknowledgement and crash comes. A batch that names a cut is checked against it.
#pragma once

#include "ship/feed.h"
#include "ship/recent_changes.h"
#include "ship/resume.h"
#include "store/tests/rig.h"

namespace tidemark::ship {

inline constexpr std::uint64_t kPage = 4 * kKiB;

struct Copy {
  std::uint64_t store_id = 0;
  Bytes content;
  proto::Progress progress;
  RecentChanges changes{progress};
  std::uint64_t cut = 0;  // The last that came.
  Lsn cut_at{};
};

// What a Relay does to a partner that is behind, if it may: one step of it, or all.
void relay_page(const Copy& from, Copy& to, std::uint64_t page);
void relay_all(const Copy& from, Copy& to);

class HandGate final : public cut::Gate {
 public:
  cut::Ticket sequence() override { return {}; }
  bool may_reply(cut::Ticket /*ticket*/) override { return true; }
  void hold(cut::Ticket /*ticket*/, Callback<> /*reply*/) override {}
  std::optional<Lsn> first_undecided() const override { return undecided; }
  void withdraw_before(Lsn lsn) override {
    if (undecided < lsn) undecided.reset();
  }
  void raise_number(std::uint64_t /*number*/) override {}

  std::optional<Lsn> undecided;
};

class Rig : public store::Rig {
 public:
  explicit Rig(std::uint64_t pages, std::uint64_t save_bytes = kMiB, std::uint64_t seed = 1,
               std::uint64_t spool_bytes = 0);
  Rig(const Rig&) = delete;

  // --- The source.
  void start();       // Kills it first if it runs.
  void lose_chain();  // And starts again.
  void write_pages(std::uint64_t first, std::uint64_t count = 1);
  void zero_page(std::uint64_t page);
  void overflow_with(std::uint64_t page);  // Rewrites it until all before has left the journal.
  void mark_cut();
  void fall_behind();  // Marks so many cuts that the chain takes all that is unsent.
  void settle(Nanos duration = 200ms);

  // --- The channel.
  Copy empty_copy();
  // The copy must outlive the channel. One that is mute answers no request for checksums.
  void connect(Copy& copy, bool is_mute = false);
  void hang_up();
  void send_batch(std::uint64_t max_bytes = kMaxBatchBytes);
  void acknowledge();
  void commit();    // The last cut that the connected copy has.
  void drain();     // Until the last cut has come.
  void catch_up();  // Marks a cut first.

  // Writes that many of the next records to the copy, as takeover::StandIn does.
  void stand_in(Copy& copy, std::size_t records);

  HandGate gate;
  std::unique_ptr<Outbox> outbox;
  std::optional<Feed> feed;
  Bytes source;
  std::uint64_t sent_bytes = 0;

 private:
  struct Written {
    Lsn end{};
    std::uint64_t offset = 0;
    Bytes data;
  };

  void note_written(Written written);
  void make_room();

  VolumeSizes volumes_;
  std::uint64_t save_bytes_;
  std::uint64_t spool_bytes_;
  std::vector<Written> written_;
  std::vector<std::uint64_t> cut_hashes_;
  std::optional<std::uint64_t> source_hash_;
  Copy* copy_ = nullptr;
  proto::Progress acknowledged_;
  std::uint64_t first_batch_ = 0;
};

}  // namespace tidemark::ship
