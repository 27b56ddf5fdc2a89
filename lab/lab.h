// Two sites on one machine, every node and etcd member a process of its own. Needs root.
//
// A Lab is only a handle: the lab outlives it, and any process can open the same folder.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "lab/layout.h"
#include "lab/options.h"
#include "lab/process.h"

namespace tidemark::lab {

class Lab {
 public:
  // Writes the files and builds the network, in place of a lab that was taken down. Starts no
  // member. After a failure, as after `down`, only files in `dir` are left.
  static Result<Lab> create(const Path& dir, const Options& options);
  // Also starts every member, and waits until the lab is ready.
  static Result<Lab> up(const Path& dir, const Options& options, Nanos limit);
  static Result<Lab> open(const Path& dir);
  // Ends the lab's processes and removes its network, or as much of them as exists.
  static Status down(const Path& dir);

  // A handle whose east has one more node, with a certificate. It is not in the config yet.
  Result<Lab> with_another_host() const;

  const Layout& layout() const { return layout_; }  // What link.h and network.h work on.
  // Each name is that of a member, of a site, of a site's etcd ("east-etcd"), or "all".
  Result<Members> select(const std::vector<std::string>& names) const;
  std::optional<Process> process_of(const Member& member) const;

  // Each returns once it has taken effect, and passes over members that are in that state already.
  Status start(const Members& members) const;      // They listen, but may not serve yet.
  Status kill(const Members& members) const;       // SIGKILL.
  Status power_cut(const Members& members) const;  // The same, and nodes lose what is not synced.
  Status stop(const Members& members) const;  // SIGTERM: nodes first, since they need their etcd.
  Status pause(const Members& members) const;
  Status resume(const Members& members) const;
  Status wipe(const Members& members) const;       // Kills them, and empties their disks.
  Status snapshot(const Members& members) const;   // Copies their disks as a kill would leave them.
  Status roll_back(const Members& members) const;  // Kills them, and puts those copies back.
  // Fails with the end of its log if one is not.
  Status check_running(const Members& members) const;

  // Until the east's exports answer and, with replication, the west is promotable and every node
  // runs on the group's config. Fails with the end of its log if a member is not running.
  Status wait_until_ready(Nanos limit) const;

  // `PROGRAM VERB --config FILE --site SITE EXTRA...`, for `tidemark` or `tidemark-lab`.
  Command site_command(std::string_view program, std::string verb, Site site,
                       const std::vector<std::string>& extra = {}) const;
  Result<nlohmann::json> status(Site site, bool details = false) const;

 private:
  explicit Lab(Layout layout) : layout_(std::move(layout)) {}
  std::vector<Process> processes_of(const Members& members) const;
  Status launch(const Members& members) const;

  Layout layout_;
};

}  // namespace tidemark::lab
