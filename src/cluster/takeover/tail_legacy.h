// What the fenced tails of a seal hold for the shard's next owner: the cuts of its backlog, and for
// an heir the records too. The neighbours keep the tails while this is connected, as far as they
// have room. See journal/decisions/cuts-in-tails.md.
#pragma once

#include <list>

#include "backlog/legacy.h"
#include "mirror/collector.h"

namespace tidemark::takeover {

class TailLegacy final : public backlog::Legacy {
 public:
  // `on_heard` runs once, when the neighbours have answered or have had their time.
  TailLegacy(env::Env env, mirror::ShardKey seal, const ship::VolumeSizes& volumes,
             Callback<> on_heard);

  // These are final once it has heard. It has records only if some cut lies among them.
  const ship::CutList& cuts() const { return cuts_; }
  Lsn begin() const override { return begin_; }

  Lsn end() const override { return Lsn{seal_.end()}; }
  void read(Lsn from, Callback<Result<backlog::Spans>> done) override;

 private:
  // Those of the seal, or of one key on its trail.
  struct Tails {
    Lsn end{};  // What they hold beyond was never answered, and is not of this history.
    std::unique_ptr<mirror::Collector> collector;
  };

  bool is_an_heirs() const { return seal_.state() == mirror::ShardKey::HANDING_OVER; }
  bool has_all_answers() const;
  void hear();
  Lsn unbroken_from() const;  // The tails hold every record from there to the seal.
  void fetch();
  void on_records(Lsn tails_end, const std::vector<mirror::Record>& records);
  Result<backlog::Spans> spans_of(std::span<const mirror::Record> records, Lsn tails_end) const;

  const env::Clock& clock_;
  mirror::ShardKey seal_;
  Nanos began_at_ = clock_.steady();
  Callback<> on_heard_;
  Lsn begin_ = end();
  ship::CutList cuts_;
  Lsn from_{};  // Of the read under way.
  Callback<Result<backlog::Spans>> on_read_;
  std::unique_ptr<env::Timer> hearing_timer_;
  std::unique_ptr<env::Timer> reading_timer_;
  std::list<Tails> tails_;  // Oldest first.
};

}  // namespace tidemark::takeover
