// The requests and replies of etcd's v3 JSON gateway. No I/O. Keys are whole, with their prefix.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/result.h"
#include "env/etcd.h"

namespace tidemark::etcd {

struct Request {
  std::string path;
  std::string body;
  // What stands in for the reply's body: its Date header, or when the member's process started.
  enum class Wants { kBody, kDate, kStartTime } wants = Wants::kBody;
};

using Entries = std::map<std::string, env::Entry>;

Request get_request(const std::string& key);
Request latest_request(const std::string& key);
Request prefix_request(const std::string& prefix);
Result<Entries> parse_entries(const std::string& reply);

Request swap_request(const std::string& key, env::Revision expected, const Bytes& value);
Result<std::optional<env::Revision>> parse_swap(const std::string& reply);

// Asks whether there is a key that does not start with `prefix`.
Request other_keys_request(const std::string& prefix);
Result<bool> parse_other_keys(const std::string& reply);

Request compaction_request(env::Revision oldest_kept);

Request status_request();
bool says_it_leads(const std::string& status);

Request date_request(const std::string& key);
Result<Nanos> parse_date(const std::string& reply);  // Since 1970.

Request start_time_request(const std::string& key);
inline constexpr const char* kMetricsPath = "/metrics";
Result<std::string> parse_start_time(std::string_view metrics);  // As the member wrote it.

// The cause given in a reply whose HTTP status is not 200.
std::string describe_refusal(const std::string& reply);

}  // namespace tidemark::etcd
