// Gathers views on the loop, and hands copies to the HTTP thread.
//
// A site's two lookouts (see lookouts_of) survey the group every 2 s. Any other node does so only
// while its page is open, so that the cost grows with the number of nodes and not with its square.
#pragma once

#include <condition_variable>
#include <mutex>

#include "monitor/view.h"
#include "monitor/watch.h"

namespace tidemark::monitor {

class Lookout {
 public:
  Lookout(env::Env env, const config::Config& config, const config::Node& node, Sources sources);

  // These three are for any thread but the loop's, which must be done before this is destroyed.
  // A look waits up to half a second for a new view, and otherwise gives the last one, aged.
  // That has no lag unless another machine shows that this one has not been frozen since.
  enum class Viewer { kScraper, kPage };
  View look(Viewer viewer);
  Timeline timeline() const;
  // It asks no other node, and says no while the loop hangs.
  bool serves(const std::string& database);
  // No look waits from now on, so the loop may wait for their thread.
  void close();

 private:
  std::shared_ptr<View> own_view() const;
  void refresh();
  bool has_run_since(Nanos then, std::unique_lock<std::mutex>& lock);
  void check_clock();
  bool knows_what_is_served(std::unique_lock<std::mutex>& lock);
  void refresh_served();
  bool should_survey();
  void on_answers();

  env::Env env_;
  const config::Config& config_;
  const config::Node& node_;
  Sources sources_;
  const bool is_permanent_;

  mutable std::mutex mutex_;  // For this group. Held only to copy.
  std::condition_variable renewed_;
  std::shared_ptr<const View> view_;
  Timeline timeline_;
  Nanos page_open_until_{};
  Nanos wanted_at_{};  // When a look last waited. Other requests get their turn after that.
  bool is_wanted_ = false;
  bool is_closed_ = false;
  bool is_check_wanted_ = false;
  std::optional<Nanos> frozen_at_;  // At the latest, as of the last check.
  std::set<std::string> served_;
  std::set<std::string> holding_;  // Shards.
  Nanos served_at_{};
  bool is_served_wanted_ = false;

  std::optional<status::Observer> observer_;
  Nanos ask_there_at_{};
  bool is_refreshing_ = false;
  std::unique_ptr<env::Timer> tick_;
  std::unique_ptr<env::Worker> worker_;
  Lifetime lifetime_;
};

}  // namespace tidemark::monitor
