// A config together with the text that gave it, which is what the group stores and hands round.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "base/result.h"
#include "config/config.h"

namespace tidemark::config {

struct Document {
  std::string text;
  Config config;
  // As written, by dotted key: each value outside the shards, and the volumes' paths. Not tls_dir,
  // which is the host's own.
  std::map<std::string, std::string> settings;
};

using Reader = std::function<Result<Document>(const std::string& text)>;

// As if the text were in the file `path`.
Result<Document> parse_document(const std::string& text, const std::string& path);
Result<Document> load_document(const std::string& path);

// Equal for texts that differ only in comments, layout and order.
std::uint64_t fingerprint(const Document& document);

}  // namespace tidemark::config
