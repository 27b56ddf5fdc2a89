// The positions that other nodes' shards have told this one: see note_lines.h. They are saved
// within a second, so they outlast a restart of the whole site.
#pragma once

#include <set>

#include "mirror/mirror.pb.h"
#include "wire/callers.h"

namespace tidemark::mirror {

class Notebook {
 public:
  // Loads the file at `path`, which blocks.
  Notebook(env::Env env, std::string path, std::set<std::string> site_nodes);

  void set_site_nodes(std::set<std::string> nodes) { site_nodes_ = std::move(nodes); }

 private:
  void load();
  void on_request(wire::CallerId caller, const proto::ToNotebook& request);
  void save();

  env::Env env_;
  std::string path_;
  std::set<std::string> site_nodes_;
  proto::Notes notes_;
  std::map<std::string, wire::CallerId> tellers_;  // Only a shard's last caller is believed.
  bool is_changed_ = false;
  bool is_saving_ = false;  // Or resting after a save.
  std::unique_ptr<env::Timer> rest_timer_;
  std::unique_ptr<env::Worker> worker_;
  wire::Callers<proto::ToNotebook> callers_;
};

}  // namespace tidemark::mirror
