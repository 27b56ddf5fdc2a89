// The role of a standby's copy whose site was promoted: cuts its journal at the promoted cut, goes
// back to an earlier one if the epoch says so, and begins the epoch as the owner or the second
// copy. Until the last step is durable, a restart finds the cut again and repeats the others.
#pragma once

#include "node/role.h"
#include "ship/inbox.h"

namespace tidemark::node {

class Promoting : public Role {
 public:
  struct Cuts {
    ship::proto::HeldCut held;  // Where its journal is to end.
    ship::KeptCuts kept;        // Earlier ones that the epoch goes back to.
  };

  Promoting(Copy& copy, Cuts cuts)
      : Role(copy), held_(std::move(cuts.held)), kept_(std::move(cuts.kept)) {}

  Status follow() override;
  void on_store_progress() override;
  bool is_busy() const override { return true; }

 private:
  // The one that it is entering. The site may be in a later one by now.
  const wire::Epoch& epoch() const { return state().record().epoch(); }
  bool is_covered() const;
  const ship::proto::HeldCut& promoted() const;
  std::vector<history::WayBack> cuts_to_return_to() const;
  void roll_back();
  void on_rolled_back(const Status& rolled_back);
  void begin_backlog();
  void note_place();
  void begin_epoch();
  void begin_as_second_copy();

  ship::proto::HeldCut held_;
  ship::KeptCuts kept_;
  bool has_failed_to_roll_back_ = false;
  bool is_marking_ = false;
};

}  // namespace tidemark::node
