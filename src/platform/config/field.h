// Strict, typed reading of a TOML tree. Private to the loader.
//
// Only the first mistake is kept, since later ones often follow from it. After a mistake every
// reader returns an empty value, so the caller can go on and look at Source::mistake once.
#pragma once

#include <toml++/toml.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "config/config.h"

namespace tidemark::config {

struct Source {
  std::string path;
  std::string folder;  // Absolute. Relative paths start here.
  std::optional<Error> mistake;

  std::string resolve(const std::string& written) const;
};

// One value, which may be absent. Reading an absent one is a mistake.
class Field {
 public:
  Field(Source& source, const toml::table& root) : source_(&source), node_(&root) {}

  explicit operator bool() const { return node_ != nullptr; }
  bool failed() const { return source_->mistake.has_value(); }
  const std::string& key() const { return key_; }
  // For another field's message: "nodes.east-0.address (line 12)".
  std::string where() const;

  template <typename... Args>
  void refuse(fmt::format_string<Args...> format, Args&&... args) const {
    record(fmt::format(format, std::forward<Args>(args)...));
  }

  Field operator[](std::string_view key) const;
  // If present, this must be a table with no other keys.
  void allow_only(const std::vector<std::string>& keys) const;
  std::vector<Field> entries() const;   // Of a table, in the file's order.
  std::vector<Field> elements() const;  // Of an array.

  bool boolean() const;
  double number() const;
  std::string text() const;
  std::string name() const { return checked_name(text()); }
  // Names become file names, URIs, certificate names and metric labels.
  std::string checked_name(const std::string& name) const;
  std::string one_of(const std::vector<std::string>& choices, std::string_view what) const;
  std::string path() const;
  Address address() const;
  // Within the bounds, which are written as in the file. A size is also a multiple of 512.
  std::uint64_t size(std::string_view least, std::string_view most) const;
  std::uint64_t rate(std::string_view least, std::string_view most) const;
  Nanos duration(std::string_view least, std::string_view most) const;

 private:
  void record(const std::string& message) const;
  bool expect(bool (toml::node::*is_right)() const noexcept, std::string_view wanted) const;
  Field child(const toml::node* node, std::string key, std::string label) const;
  template <typename T>
  T quantity(Result<T> (*parse)(std::string_view), std::string_view least,
             std::string_view most) const;

  Source* source_;
  const toml::node* node_;
  std::string key_;
  std::string label_;       // The dotted path from the root.
  std::uint32_t line_ = 1;  // The parent's, if absent.
};

// The keys of one of the config's maps.
template <typename Map>
std::vector<std::string> names_in(const Map& map) {
  std::vector<std::string> names;
  names.reserve(map.size());
  for (const auto& entry : map) names.push_back(entry.first);
  return names;
}

}  // namespace tidemark::config
