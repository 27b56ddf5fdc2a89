// What a promotion tells the witness and the standby's etcd, in this order:
//
//   step     | when                     | from then on
//   ---------|--------------------------|------------------------------------------------------
//   refuse   | before commits pause     | no lease is granted, and when it returns none is left
//   announce | before the deciding step | neither vouches for the old source, nor can it lift that
//   publish  | after it                 | the old source is fenced when it next reads the witness
//
// An announcement names no epoch, so nobody can enter one that came to nothing. One call at a time.
// Each `done` may run before the call returns, and may destroy this.
#pragma once

#include <set>

#include "witness/tenure_key.h"

namespace tidemark::witness {

// The grounds for a promotion that no operator has ordered.
struct Silence {
  Nanos since{};  // The last renewal by anyone was no later, on this machine's boot clock.
  std::uint64_t renewals_at_witness = 0;
  std::uint64_t renewals_at_standby = 0;
};

// For a command that cannot do without it.
Error no_answer_from_witness(const Error& cause);

class Notice {
 public:
  struct Options {
    bool without_witness = false;
    bool without_etcd = false;
    bool is_source_stopped = false;  // By a switchover.
    std::optional<Silence> silence;  // If set, it refuses only a source that is still silent.
  };

  // `config` must outlive it. `epoch` is the one that is to end.
  Notice(env::Env env, const config::Config& config, wire::Epoch epoch, Options options);

  void refuse(Callback<Status> done);
  // A commit of `lowest_live_cut` or later must rule the deciding step out.
  void announce(std::uint64_t lowest_live_cut, Callback<Status> done);
  // Lifts its own refusals, as far as it can.
  void withdraw(Callback<Status> done);

 private:
  struct Stop {
    Stop(env::Env env, Place place) : place(place), key(env, place) {}
    Place place;
    TenureKey key;
    std::uint64_t refusal = 0;
  };
  using Edit = std::function<Result<Tenure>(Stop&, Tenure)>;

  // Ends at the first that fails.
  void visit(std::vector<Place> places, Edit edit, Callback<Status> done);
  Result<Tenure> refused(Stop& stop, Tenure tenure);

  env::Env env_;
  const config::Config& config_;
  wire::Epoch epoch_;
  Options options_;
  std::map<Place, Stop> stops_;
  bool has_leases_;
  std::set<std::uint64_t> own_refusals_;
  std::unique_ptr<env::Timer> timer_;
};

// The promoted nodes do the same, if they reach the witness.
void publish(env::Env env, const wire::Epoch& epoch, Callback<Status> done);

}  // namespace tidemark::witness
