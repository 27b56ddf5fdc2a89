// Chooses a shard's neighbours, and keeps a link to each: the first two candidates that have not
// failed lately.
#pragma once

#include <map>

#include "config/config.h"
#include "cut/budget.h"
#include "mirror/link.h"

namespace tidemark::mirror {

class Feeder;

class Neighbours {
 public:
  struct Options {
    std::string shard;
    std::vector<std::string> candidates;  // The best first.
    config::Mirrors mode{};
    Bytes secret;  // It never changes.
  };

  // `on_change` is every link's.
  Neighbours(env::Env env, store::Store& store, cut::Budget& budget, Options options,
             std::function<void()> on_change);
  ~Neighbours();

  void set_options(Options options) { options_ = std::move(options); }
  // The neighbours are told the anchors among these, which outlive this.
  void set_cuts(const ship::CutList& cuts) { source_.set_cuts(cuts); }
  // Why the config or the size of the site rules mirrors out. Empty if they do not.
  std::string obstacle() const;
  // Opens and closes links. New tails begin at `begin`; with none, no link is wanted. Links in
  // `needed` are never closed.
  void tend(std::optional<Lsn> begin, const Links& needed);
  void close_all(const Error& reason);
  void tick();
  Round begin_round();
  // Sends what the journal has gained; see mirror/feeder.h. They may drop what precedes `trim`.
  void pump(Lsn trim);
  // Of the write that ends at the journal's head.
  void note_write(bool is_timed);

  // None has answered for far longer than of late, though a request waits. on_change says so.
  bool are_silent() const;
  // The live links to mirror on. Empty if there are too few.
  Links best() const;
  bool has_records_from(Lsn lsn) const { return source_.has_records_from(lsn); }
  const Links& all() const { return links_; }
  const std::string& last_failure() const { return last_failure_; }

 private:
  void list_links(const Links& needed);
  Link* donor(Lsn from) const;
  void copy_tail();
  void copy_from_journal(const std::shared_ptr<Link>& link, Lsn from);
  void note_failures();
  std::vector<std::string> wanted_nodes(Lsn begin, bool is_alone) const;
  std::shared_ptr<Link> link_to(const std::string& node) const;
  bool is_shunned(const std::string& node) const;

  env::Env env_;
  store::Store& store_;
  Options options_;
  std::function<void()> on_change_;
  RunSource source_;
  Links links_;  // At most one to each node.
  std::map<std::string, Nanos> shunned_until_;
  std::string last_failure_;
  std::unique_ptr<Feeder> feeder_;
  bool is_reading_journal_ = false;
  std::unique_ptr<env::Worker> reader_;  // Made when it is first needed.
};

}  // namespace tidemark::mirror
