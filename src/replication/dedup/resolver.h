// Gives each batch of a channel what its references name, from the window or else from the store.
// Loop thread only. Destroying it cancels it.
#pragma once

#include "dedup/window.h"
#include "store/store.h"

namespace tidemark::dedup {

class Resolver {
 public:
  // `on_ready` runs after an assembly has become ready, and never inside admit().
  Resolver(env::Env env, store::Store& store, Callback<> on_ready);

  // As Window::admit().
  std::shared_ptr<Assembly> admit(std::span<const Piece> pieces, const proto::References& list);
  // Every admitted batch is in the store. A channel that has long been idle then frees its window.
  void note_all_stored();
  std::optional<Nanos> reading_since() const;  // For the oldest batch that still waits.
  // Lately reads have held a batch up, so the source should spare them.
  bool is_slow() const;

 private:
  struct Waiting {
    std::shared_ptr<Assembly> assembly;
    Nanos since{};
  };

  void on_read();

  env::Env env_;
  store::Store& store_;
  Callback<> on_ready_;
  Window window_;
  bool is_admitting_ = false;
  std::deque<Waiting> waiting_;
  std::optional<Nanos> admitted_at_;  // None while the window is empty.
  Nanos ready_at_ = Nanos::min();
  Nanos slow_until_ = Nanos::min();
  Lifetime lifetime_;
};

}  // namespace tidemark::dedup
