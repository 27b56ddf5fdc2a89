// Decides whether a source shard's disk may serve. It never may if anyone knows of a position that
// it lacks. Silence alone is not enough either: it needs one of these.
//
//   - etcd has a note of this epoch.
//   - It was promoted, and etcd has never had one.
//   - A copy at the standby has received from this disk, or every copy says that it has nothing.
//   - The standby is silent, both peers have answered, and one has a note or the shard is a
//   newcomer.
//   - The operator has made the file `kOperatorsWord` in the shard's folder.
#pragma once

#include "admin/survey.h"
#include "node/testimony.h"

namespace tidemark::node {

inline constexpr const char* kOperatorsWord = "trust-this-disk";

class Clearance {
 public:
  enum class Past {
    kAny,
    kNeverNoted,    // Promoted, and etcd has not taken a note since.
    kJustPromoted,  // The same, and it need not wait for an etcd that is down.
  };
  struct Options {
    std::string shard;
    std::string folder;
    wire::SiteRecord record;
    std::vector<std::string> peers;   // Those of `peer_notes`.
    std::vector<std::string> copies;  // In the other site.
    Past past = Past::kAny;
    std::function<bool()> is_newcomer;  // The site's cuts go on without this shard.
  };
  // None may destroy the clearance.
  struct Events {
    Callback<> on_cleared;
    Callback<std::string> on_lost;  // Says who knows.
    Callback<wire::Epoch> on_higher_epoch;
  };

  Clearance(env::Env env, const store::Store& store, const mirror::NoteLines& peer_notes,
            Options options, Events events);

  void decide();                        // Call when `peer_notes` has changed.
  void refuse(const std::string& who);  // They know of more. Also after on_cleared.
  std::string problem() const;

 private:
  std::uint64_t epoch() const { return options_.record.epoch().number(); }
  void read_etcd();
  void ask_standby();
  bool has_heard_the_site() const;
  bool has_evidence();
  bool take_operators_word();
  void end();
  void end_in(const wire::Epoch& higher);

  env::Env env_;
  const store::Store& store_;
  const mirror::NoteLines& peer_notes_;
  Options options_;
  Events events_;
  Nanos began_at_;
  bool has_ended_ = false;
  std::optional<mirror::Evidence> etcd_answer_;
  std::string etcd_problem_;
  bool is_reading_ = false;
  std::unique_ptr<admin::Survey> survey_;  // Until the peers have said which epoch they know.
  std::unique_ptr<Hearing> hearing_;
  std::unique_ptr<env::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace tidemark::node
