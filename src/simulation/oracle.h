// Judges a run. It keeps the clients' histories, and checks against them each cut at the instant
// that etcd commits it, each promoted image, and each status that an operator is shown.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "admin/site_status.h"
#include "simulation/history.h"
#include "simulation/hosts.h"

namespace tidemark::simulation {

class Oracle {
 public:
  explicit Oracle(Hosts& hosts);

  // The first broken promise, with its time.
  const Status& verdict() const { return verdict_; }
  void report(const std::string& violation);
  Stamp now() { return {hosts_.world().now(), ++stamps_}; }

  void begin(const std::string& shard, Image image);  // Its content when the group first starts.
  // A client found `node` serving this image of the shard. Gives the history to go on with.
  History& reopen(const wire::Epoch& epoch, const std::string& shard, const std::string& node,
                  const Image& image);
  // A drill shows this image of the shard as that cut, which the commit may have leapt over.
  void check_view(const wire::CutName& name, const std::string& shard, const Image& image);
  void check_status(const admin::SiteStatus& status, Nanos asked_at);
  void note_promised(std::uint64_t cut_number);  // An operator agreed to promote at that cut.
  // While an operator hands the source's role over, the source may refuse requests.
  void expect_handover(bool is_expected) { is_handover_expected_ = is_expected; }
  bool is_handover_expected() const { return is_handover_expected_; }

  // The highest epoch that either site has recorded or served in, and its newest committed cut.
  const wire::Epoch& epoch() const { return epochs_.rbegin()->second.epoch; }
  std::uint64_t committed_cut() const;
  std::uint64_t cuts_checked() const { return cuts_checked_; }
  // Every copy at the target holds the committed cut, and that has all that was ever sent.
  Status check_sites_are_equal();
  // Whether `epoch` began without a change that was answered or seen in the one before.
  bool began_with_loss(const wire::Epoch& epoch);

 private:
  using Contents = std::map<std::string, Fingerprint>;  // By shard. Some may be unknown.
  struct CommittedCut {
    wire::CutName name;
    Contents contents;
    Stamp not_before;  // It, or a cut before it, has a write that was sent then.
  };
  struct Served {
    History history;
    std::string node;  // That served it last, with its Hosts::loss_mark() of that time.
    std::uint64_t loss_mark = 0;
  };
  struct EpochLog {
    wire::Epoch epoch;
    std::map<std::string, Served> shards;
    std::map<std::uint64_t, CommittedCut> cuts;  // By number.
    std::uint64_t latest = 0;                    // What etcd committed last.
    std::uint64_t promised = 0;
    CommittedCut first;  // Of the epoch before, as it was served in this one.
    std::map<std::uint64_t, CommittedCut> leapt;
  };

  void check_is_no_older(EpochLog& log, CommittedCut& cut, const CommittedCut& before);
  void check_switchovers();
  void on_record(const std::string& site, const Bytes& value);
  EpochLog& log_of(const wire::Epoch& epoch);
  Served& served(EpochLog& log, const std::string& shard, const Image& first_seen);
  History& history_of(Served& served);
  std::optional<Image> read_copy(const std::string& node, const config::Shard& shard,
                                 const wire::CutName& cut) const;
  void check_commit(EpochLog& log, const std::string& site, const wire::CutName& name);
  void add_content(EpochLog& log, CommittedCut& cut, const std::string& shard, Fingerprint content);
  Result<std::vector<Window>> windows_of(EpochLog& log, const CommittedCut& cut);
  // The last moment at which a crash of all hosts at once could have left the cut's contents.
  Result<Stamp> right_until(EpochLog& log, const CommittedCut& cut);
  void check_promotable(EpochLog& log, const admin::SiteStatus& status, Nanos asked_at);

  Hosts& hosts_;
  Status verdict_;
  bool is_handover_expected_ = false;
  std::uint64_t stamps_ = 0;
  std::uint64_t cuts_checked_ = 0;
  std::map<std::uint64_t, EpochLog> epochs_;
};

}  // namespace tidemark::simulation
