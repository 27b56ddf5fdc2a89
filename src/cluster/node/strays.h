// Deletes the folders of copies that have moved away from a node. Loop thread only.
//
// Invariant: a folder goes only if it can hold nothing that the group lacks. Both members are then
// current and have vouched for its past, and it has set nothing aside. Any other stays, and the
// status says why. Adopted files are never touched.
#pragma once

#include "status/next_step.h"

namespace tidemark::node {

class OldCopy;

class Strays {
 public:
  // The references outlive it.
  Strays(env::Env env, const config::Config& config, const config::Node& self,
         std::function<const wire::SiteRecord&()> record);

  void look_soon();  // Call it when the seats have changed.
  void close();      // Call it before the config changes: it may have old copies open.
  // A folder is being taken away, so the node must not take that shard back now.
  bool is_busy() const { return is_dropping_; }
  void describe(admin::proto::NodeStatus& status) const;

 private:
  struct Folder {
    std::string treasure;     // Why it must stay, whatever the members have.
    std::uint64_t epoch = 0;  // Zero if it has never had a role.
    std::uint64_t era = 0;    // Of the writes that it holds, at least.
    bool has_a_past = false;  // That it can offer.
  };
  using Folders = std::map<std::string, Folder>;  // By shard.

  static Result<Folder> inspect(env::Disk& disk, const std::string& folder,
                                const config::Shard& shard);
  static Folder weigh(env::Disk& disk, const config::Node& self, const config::Shard& shard);
  bool is_stray(const std::string& shard) const;
  void look();
  void ask_members(Folders folders);
  std::string why_it_stays(const std::string& shard, const Folder& folder,
                           const status::Answers& answers);
  // `reasons` say, by shard, why each stays whatever becomes of its past.
  void offer_pasts(const Folders& folders, const std::map<std::string, std::string>& reasons);
  void drop(const std::vector<std::string>& shards);
  void end_look();

  env::Env env_;
  const config::Config& config_;
  const config::Node& self_;
  std::function<const wire::SiteRecord&()> record_;
  std::map<std::string, std::string> reasons_;  // By shard.
  // By shard: the epoch and the committed cut when it was first found here.
  std::map<std::string, std::pair<std::uint64_t, std::uint64_t>> found_at_;
  std::map<std::string, std::shared_ptr<OldCopy>> open_;  // Until the members have their pasts.
  std::set<std::string> handed_on_;                       // The shards of which they have.
  Nanos rest_{};
  bool is_offering_ = false;
  bool is_due_ = false;
  bool is_looking_ = false;
  bool is_dropping_ = false;
  std::optional<status::Survey> survey_;
  std::unique_ptr<env::Timer> timer_;
  std::unique_ptr<env::Worker> worker_;
};

}  // namespace tidemark::node
