#include "etcd/gateway.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <ctime>
#include <nlohmann/json.hpp>
#include <utility>

namespace tidemark::etcd {
namespace {

using nlohmann::json;

// Bytes travel as base64 and 64-bit integers as strings. A field at its default is left out.
std::string encode(const std::string& bytes) { return absl::Base64Escape(bytes); }
std::string encode(env::Revision revision) { return std::to_string(std::to_underlying(revision)); }

Result<Bytes> bytes_field(const json& object, const char* name) {
  Bytes bytes;
  if (absl::Base64Unescape(object.value(name, ""), &bytes)) return bytes;
  return fail("etcd sent a {} that is not base64", name);
}

Result<env::Revision> revision_field(const json& object, const char* name) {
  std::int64_t number = 0;
  if (absl::SimpleAtoi(object.value(name, ""), &number) && number > 0) return env::Revision{number};
  return fail("etcd sent no valid {}", name);
}

// As the end of a range, a single zero byte means that there is none.
std::string zero_byte() { return {'\0'}; }

std::string first_key_after(std::string prefix) {
  while (prefix.ends_with('\xff')) prefix.pop_back();
  if (prefix.empty()) return zero_byte();
  prefix.back() = static_cast<char>(static_cast<unsigned char>(prefix.back()) + 1);
  return prefix;
}

json range(const std::string& first, const std::string& end) {
  return {{"key", encode(first)}, {"range_end", encode(end)}};
}

// Insists on the header, or any empty object would pass for "no such key".
template <typename Read>
std::invoke_result_t<Read, json, env::Revision> parse(const std::string& reply, Read read) {
  try {
    const json root = json::parse(reply);
    const auto revision = revision_field(root.at("header"), "revision");
    TRY(revision);
    return read(root, *revision);
  } catch (const json::exception& error) {
    return fail("etcd's reply is not understood: {}", error.what());
  }
}

}  // namespace

Request get_request(const std::string& key) {
  return {"/v3/kv/range", json{{"key", encode(key)}}.dump()};
}

// A transaction that may write goes through the log. This one deletes a key that never exists, so
// it makes no revision, and passes an etcd that is out of space.
Request latest_request(const std::string& key) {
  const json read{{"request_range", {{"key", encode(key)}}}};
  const json no_write{{"request_delete_range", {{"key", encode(key + zero_byte())}}}};
  return {"/v3/kv/txn", json{{"success", json::array({read, no_write})}}.dump()};
}

Request prefix_request(const std::string& prefix) {
  return {"/v3/kv/range", range(prefix, first_key_after(prefix)).dump()};
}

Result<Entries> parse_entries(const std::string& reply) {
  return parse(reply, [](const json& root, env::Revision) -> Result<Entries> {
    const json& found =
        root.contains("succeeded") ? root.at("responses").at(0).at("response_range") : root;
    Entries entries;
    if (!found.contains("kvs")) return entries;
    for (const json& pair : found.at("kvs").get_ref<const json::array_t&>()) {
      auto key = bytes_field(pair, "key");
      auto value = bytes_field(pair, "value");
      const auto revision = revision_field(pair, "mod_revision");
      TRY(key);
      TRY(value);
      TRY(revision);
      entries[std::move(*key)] = {std::move(*value), *revision};
    }
    return entries;
  });
}

Request swap_request(const std::string& key, env::Revision expected, const Bytes& value) {
  const json compare{{"key", encode(key)},
                     {"target", "MOD"},
                     {"result", "EQUAL"},
                     {"mod_revision", encode(expected)}};
  const json put{{"request_put", {{"key", encode(key)}, {"value", encode(value)}}}};
  return {"/v3/kv/txn",
          json{{"compare", json::array({compare})}, {"success", json::array({put})}}.dump()};
}

Result<std::optional<env::Revision>> parse_swap(const std::string& reply) {
  return parse(reply,
               [](const json& root, env::Revision now) -> Result<std::optional<env::Revision>> {
                 return root.value("succeeded", false) ? std::optional(now) : std::nullopt;
               });
}

Request other_keys_request(const std::string& prefix) {
  json counts = json::array();
  for (json keys : {range(zero_byte(), prefix), range(first_key_after(prefix), zero_byte())}) {
    keys["count_only"] = true;
    counts.push_back({{"request_range", keys}});
  }
  return {"/v3/kv/txn", json{{"success", counts}}.dump()};
}

Result<bool> parse_other_keys(const std::string& reply) {
  return parse(reply, [](const json& root, env::Revision) -> Result<bool> {
    const auto has_keys = [&](std::size_t index) {
      return root.at("responses").at(index).at("response_range").value("count", "0") != "0";
    };
    return has_keys(0) || has_keys(1);
  });
}

Request compaction_request(env::Revision oldest_kept) {
  return {"/v3/kv/compaction", json{{"revision", encode(oldest_kept)}}.dump()};
}

Request status_request() { return {"/v3/maintenance/status", "{}"}; }

bool says_it_leads(const std::string& status) {
  const auto leads = parse(status, [](const json& root, env::Revision) -> Result<bool> {
    return root.at("leader") == root.at("header").at("member_id");
  });
  return leads.value_or(false);
}

Request date_request(const std::string& key) {
  Request request = get_request(key);
  request.wants = Request::Wants::kDate;
  return request;
}

Result<Nanos> parse_date(const std::string& reply) {
  constexpr int kLastYear = 2200 - 1900;  // Nanos hold little more.
  std::tm parts{};
  const char* rest = strptime(reply.c_str(), "%a, %d %b %Y %H:%M:%S GMT", &parts);
  if (rest == nullptr || *rest != '\0' || parts.tm_year < 0 || parts.tm_year > kLastYear) {
    return fail("etcd's date is not understood");
  }
  return std::chrono::seconds(timegm(&parts));
}

// Only a member that is in touch with a majority answers a read.
Request start_time_request(const std::string& key) {
  Request request = get_request(key);
  request.wants = Request::Wants::kStartTime;
  return request;
}

Result<std::string> parse_start_time(std::string_view metrics) {
  constexpr std::string_view kName = "\nprocess_start_time_seconds ";
  const std::size_t at = metrics.find(kName);
  const std::string_view rest =
      at == std::string_view::npos ? "" : metrics.substr(at + kName.size());
  const std::string_view time = rest.substr(0, rest.find('\n'));
  if (double seconds = 0; absl::SimpleAtod(std::string(time), &seconds) && seconds > 0)
    return std::string(time);
  return fail("its {} has no process_start_time_seconds: let etcd read /proc", kMetricsPath);
}

std::string describe_refusal(const std::string& reply) {
  constexpr std::size_t kMostBytes = 200;
  const json root = json::parse(reply, nullptr, /*allow_exceptions=*/false);
  const auto message = root.find("message");
  const bool has_message = message != root.end() && message->is_string();
  const std::string& text = has_message ? message->get_ref<const std::string&>() : reply;
  return absl::CHexEscape(text.substr(0, kMostBytes));
}

}  // namespace tidemark::etcd
