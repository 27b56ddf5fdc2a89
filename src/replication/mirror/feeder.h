// Decides when each of a shard's links gets the journal's new records, and the rounds of its reads.
//
// One answer is enough, and frames cost more than their bytes. So the neighbour that is furthest
// ahead is asked, one exchange at a time: frames grow instead of multiplying when the nodes are
// busy. A slow exchange takes a few more frames along, or each write would wait for two. The other
// gets records in batches, and is asked at once only if the first is late.
//
// On a slow network the nodes wait, and frames are cheap. Batches are then small and go to both, so
// a busy shard's write takes the quicker of two round trips. See journal/decisions/busiest-host.md.
//
// It decides only how soon an answer comes. Which answers count is takeover/guard.h's to say.
#pragma once

#include "cut/budget.h"
#include "mirror/headway.h"
#include "mirror/link.h"
#include "mirror/patience.h"
#include "mirror/silence.h"
#include "mirror/stopwatch.h"

namespace tidemark::mirror {

class Feeder {
 public:
  struct Targets {
    Links others;
    std::shared_ptr<Link> own;  // To the shard's own node, if any. Nothing waits for it.
    Links named;                // By each value that the key may have.
  };

  // `on_silence` comes from a timer, once are_all_silent() has become true.
  Feeder(env::Env env, RunSource& source, cut::Budget& budget, Callback<> on_silence);

  void set_targets(Targets targets) { targets_ = std::move(targets); }
  void feed();       // Call when the journal, its disk, the round or a link has moved.
  void feed_soon();  // After the requests that have come with this one.
  void tick();
  bool are_all_silent() const { return is_silence_told_; }
  void time_write() { stopwatch_.add_write(store_.head()); }

 private:
  // What the first neighbour has yet to answer for.
  struct Exchange {
    Lsn until{};
    Round round{};
    Nanos began{};
    Nanos late_at{};
    Nanos sends_more_at{};
    bool is_bulk = false;  // Its frames take long to cross, so a gap between answers is no silence.
  };

  Link* foremost() const;
  Round vouched() const;
  bool is_key_changing() const;
  bool is_network_slow() const;
  Nanos gap_between_frames() const;
  void exchange_with(Link& first);
  static void ask(Link& link);
  void ask_all();
  void send_batches();
  void send_small_batches();
  void on_timer();
  void end_exchange();
  std::uint64_t acks() const;

  const env::Clock& clock_;
  env::Loop& loop_;
  RunSource& source_;
  const store::Store& store_;
  cut::Budget& budget_;
  Targets targets_;
  std::optional<Exchange> exchange_;
  Nanos usual_exchange_{};
  Nanos last_began_{};
  Nanos usual_gap_;  // From the beginning of one exchange to that of the next.
  Patience patience_;
  Silence silence_;
  bool is_silence_told_ = false;
  Callback<> on_silence_;
  Headway headway_;
  Stopwatch stopwatch_;
  std::unique_ptr<env::Timer> timer_;
  std::unique_ptr<env::Timer> gap_timer_;  // Ends the gap between two frames.
  Nanos next_small_batch_{};
  bool is_feed_posted_ = false;
  Lifetime lifetime_;
};

}  // namespace tidemark::mirror
