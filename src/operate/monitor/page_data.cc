#include "monitor/page_data.h"

#include <nlohmann/json.hpp>

#include "status/block_health.h"
#include "status/writers.h"

namespace tidemark::monitor {
namespace {

using Json = nlohmann::json;
using Shard = admin::proto::ShardStatus;

template <typename T>
Json or_null(const std::optional<T>& value) {
  return value ? Json(*value) : Json();
}

Json seconds(const std::optional<Nanos>& time) { return time ? Json(to_seconds(*time)) : Json(); }

Json host_of(const std::string& name, const status::SiteStatus& site,
             const status::Answers& answers, bool has_no_standby) {
  const auto found = answers.nodes.find(name);
  if (found == answers.nodes.end()) {
    return {{"name", name}, {"condition", "silent"}, {"notes", {answers.silent.at(name)}}};
  }
  std::vector<std::string> notes;
  bool has_problem = !found->second.problem().empty();
  if (has_problem) notes.push_back(found->second.problem());
  const bool is_source = site.role == wire::Role::kSource;
  const bool is_slowest =
      is_source && std::ranges::count(found->second.shards(), site.slowest_shard, &Shard::name) > 0;
  std::string_view condition = is_slowest ? "slowest" : "well";
  std::uint64_t backlog_bytes = 0;
  for (const Shard& shard : status::every_copy_on(found->second)) {
    // A stand-in's problem is that of the node which is away.
    const bool is_only_alone = has_no_standby && shard.phase() == Shard::SERVING;
    has_problem |= (!shard.problem().empty() && !shard.is_absent() && !is_only_alone) ||
                   shard.space_wanted_bytes() > 0;
    if (!shard.exposure().empty()) condition = "exposed";
    backlog_bytes += shard.backlog_bytes();
    for (status::Problem& problem : status::block_problems(shard)) {
      has_problem = true;
      notes.push_back(std::move(problem.text));
    }
    for (const std::string& note :
         {shard.problem(), shard.exposure(),
          std::string(shard.space_wanted_bytes() > 0 ? "the disk is full" : "")}) {
      if (!note.empty()) notes.push_back(shard.name() + ": " + note);
    }
  }
  return {{"name", name},
          {"condition", has_problem ? "problem" : condition},
          {"notes", notes},
          {"leads", site.leader == name},
          {"shards", found->second.shards_size()},
          {"backlog", is_source ? Json(backlog_bytes) : Json()}};
}

Json site_of(const config::Config& config, const status::SiteStatus& site,
             const status::Answers& answers, bool has_no_standby = false) {
  Json hosts = Json::array();
  for (const std::string& name : config.nodes_of(site.site)) {
    hosts.push_back(host_of(name, site, answers, has_no_standby));
  }
  return {{"name", site.site},
          {"role", answers.nodes.empty() ? "does not answer" : to_string(site.role)},
          {"hosts", std::move(hosts)}};
}

Json shards_of(const status::Outlook& outlook) {
  Json shards = Json::array();
  for (const auto& [name, place] : outlook.shards) {
    shards.push_back({{"name", name},
                      {"node", place.node},
                      {"home", place.home},
                      {"databases", place.databases},
                      {"serving", place.may_serve ? Json() : Json(place.is_serving)},
                      {"handover", place.describe_handover()}});
  }
  return shards;
}

Json writers_of(const status::Outlook& outlook) {
  constexpr std::size_t kMostShown = 5;
  const bool is_there = outlook.there && outlook.here.role != wire::Role::kSource;
  Json writers = Json::array();
  for (const auto& [database, rate, limit] :
       top_writers(*(is_there ? outlook.seen.there : outlook.seen.here).answers, kMostShown)) {
    writers.push_back({{"database", database}, {"rate", rate}, {"limit", limit}});
  }
  return writers;
}

Json outlook_of(const config::Config& config, const status::Outlook& outlook) {
  Json sites = Json::array(
      {site_of(config, outlook.here, *outlook.seen.here.answers, outlook.has_no_standby)});
  if (outlook.there) sites.push_back(site_of(config, *outlook.there, *outlook.seen.there.answers));
  const status::Problems& problems = outlook.here.problems;
  return {{"headline", headline(outlook)},
          {"health", to_string(judge(outlook, status::kPromisedLag).health)},
          {"state", to_string(outlook.here.state)},
          {"epoch", outlook.here.epoch.number()},
          {"cut", outlook.here.committed_cut},
          {"lag", seconds(outlook.here.lag)},
          {"newest_lag", seconds(outlook.newest_lag())},
          {"left_behind", outlook.left_behind()},
          {"keeping", describe_keeping(outlook)},
          {"mirrored", or_null(outlook.mirrored_shards)},
          {"slowest", outlook.here.slowest_shard},
          {"backlog", or_null(outlook.backlog_bytes)},
          {"progress", describe_progress(outlook)},
          {"wire", or_null(outlook.progress.wire_rate)},
          {"shipped", or_null(outlook.progress.shipped_rate)},
          {"cap", or_null(outlook.bandwidth_cap)},
          {"survival", describe_survival(outlook)},
          {"exposures", outlook.exposures},
          {"problems", std::vector<std::string>(problems.begin(), problems.end())},
          {"shards", shards_of(outlook)},
          {"writers", writers_of(outlook)},
          {"sites", std::move(sites)}};
}

}  // namespace

std::string page_data_of(const config::Config& config, const config::Node& node, const View& view,
                         const Timeline& timeline) {
  Json points = Json::array();
  for (const Timeline::Point& point : timeline.points()) {
    points.push_back({(view.now - point.at) / 1ms, seconds(point.lag), or_null(point.backlog_bytes),
                      or_null(point.wire_rate)});
  }
  const Json data{{"group", config.group},
                  {"node", node.name},
                  {"lookouts", lookouts_of(config, node.site)},
                  {"outlook", view.outlook ? outlook_of(config, *view.outlook) : Json()},
                  {"points", std::move(points)}};
  return data.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace tidemark::monitor
