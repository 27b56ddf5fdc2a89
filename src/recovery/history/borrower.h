// Gives a standby's copy the kept cuts that it lacks, as after it was rebuilt, from the other copy.
//
// At one cut both copies have the same content, so the other's layer leads back from here too. It
// is copied while it grows. Once it reaches as far as this copy may have applied, this copy goes on
// with it. Such a cut has no place in this copy's journal, so its lsn is zero. Loop thread only.
#pragma once

#include "history/kept_cuts.h"
#include "history/line.h"

namespace tidemark::history {

class Borrower {
 public:
  struct Copy {
    ship::Inbox& inbox;
    KeptCuts& kept;
    const std::optional<ship::proto::HeldCut>& image;  // At the apply limit.
    std::function<const ship::proto::Layout&()> layout;
    std::function<void()> hold;  // Keeps that limit where it is, for a moment.
  };

  // `folder` is its own. It leaves `spare_bytes` of the disk free.
  Borrower(env::Env env, Copy copy, env::Worker& worker, const std::string& shard,
           const std::string& partner, std::string folder, std::uint64_t spare_bytes);

  // Call when the copy has stored a commitment.
  void follow();

 private:
  struct Loan;

  std::vector<wire::CutName> lacking() const;
  void step();
  void on_lent(const Answer& answer, Nanos asked_at);
  void on_written(const proto::Lent& lent);
  void end_loan(const Status& outcome);

  env::Env env_;
  Copy copy_;
  env::Worker& worker_;
  std::string folder_;
  std::uint64_t spare_bytes_;
  Line line_;
  std::shared_ptr<Loan> loan_;
  std::size_t turn_ = 0;  // A cut that the other lacks too must not stand in the way of the rest.
  Nanos next_hold_at_{};
  std::unique_ptr<env::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace tidemark::history
