// Makes a target site the source of a new epoch, at its committed cut.
//
// The one step that decides is a compare-and-swap on the site record, or without etcd the nodes'
// vote. All before it only reads, pauses commits or votes, and all after it follows from the
// record, so a promotion can be interrupted and run again; the nodes even finish it by themselves.
// Destroying this object interrupts it.
#pragma once

#include <string>

#include "admin/ballot.h"
#include "admin/succession.h"
#include "site/stored_record.h"

namespace tidemark::admin {

struct PromotionOptions {
  std::string site;
  std::string by;  // For the logs.
  // The site's etcd is gone for good: take the nodes' highest record.
  bool without_etcd = false;
  // Nodes that are gone for good, with whatever an earlier promotion let them write.
  std::set<std::string> without_nodes;
  // For a switchover: any cut from this on holds all that the source acknowledged.
  std::uint64_t planned_from_cut = 0;
  wire::CutName back_to;  // If set: a point of the history, from history::SiteDrill::reserve().
  // A shard that cannot go back after all keeps its volumes as they are, withheld.
  bool without_history = false;
  // With `without_nodes`: if the other site is silent, any image that it has of their shards is
  // lost.
  bool without_standby = false;
};

class Promotion {
 public:
  struct Events {
    // Shown what would be lost; false stops the promotion. Not asked if it is only being finished.
    std::move_only_function<bool(const SiteStatus&)> confirm;
    Callback<Result<wire::Epoch>> done;  // Once every export takes writes. May destroy this.
    // Told what would be done for shards whose owners cannot serve; false stops the promotion.
    std::function<bool(const std::string&)> agree = [](const std::string&) { return true; };
  };

  Promotion(env::Env env, const config::Config& config, PromotionOptions options, Events events);

 private:
  void read_record(void (Promotion::*then)());
  void give_up_on_etcd(const Error& error);
  void inspect();
  Status check(const SiteStatus& status) const;
  Status check_histories(const SiteStatus& status, const Answers& answers) const;
  void freeze();
  void choose();
  void propose(const wire::Epoch& fresh);
  void hold_ballot(const proto::Proposal& proposal, Callback<const Ballot&, const Answers&> then);
  void swap_record(const wire::Epoch& epoch);
  wire::Epoch epoch_after(const wire::SiteRecord& record, const SiteStatus& status) const;
  void enter(const wire::Epoch& epoch);
  void seek_heirs(const Answers& answers, const Error& otherwise);
  void finish(Result<wire::Epoch> outcome);

  env::Env env_;
  const config::Config& config_;
  PromotionOptions options_;
  Events events_;
  Survey survey_;
  std::optional<Succession> succession_;  // At most one in a run.
  site::StoredRecord stored_;             // As last read.
  std::uint64_t ballot_ = 0;
  int etcd_failures_ = 0;
  int choices_ = 0;
  Lifetime lifetime_;
};

}  // namespace tidemark::admin
