#include "config/field.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <numeric>

#include "config/address.h"
#include "config/quantity.h"

namespace tidemark::config {
namespace {

constexpr std::size_t kLongestName = 64;  // The longest common name of a certificate.

bool is_name(std::string_view name) {
  return !name.empty() && name.size() <= kLongestName && absl::ascii_isalnum(name.front()) &&
         !name.contains("..") && std::ranges::all_of(name, [](char c) {
           return absl::ascii_isalnum(c) || c == '.' || c == '-' || c == '_';
         });
}

std::size_t edit_distance(std::string_view from, std::string_view to) {
  std::vector<std::size_t> row(to.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : from) {
    std::size_t diagonal = row[0]++;
    for (std::size_t i = 1; i < row.size(); ++i) {
      const std::size_t replace = diagonal + (letter == to[i - 1] ? 0 : 1);
      diagonal = std::exchange(row[i], std::min({replace, row[i] + 1, row[i - 1] + 1}));
    }
  }
  return row.back();
}

std::string suggest(std::string_view typed, const std::vector<std::string>& choices) {
  if (choices.empty()) return "there is none";
  const std::string lower = absl::AsciiStrToLower(std::string(typed.substr(0, kLongestName)));
  const auto distance = [&](const std::string& choice) { return edit_distance(lower, choice); };
  const std::string& nearest = *std::ranges::min_element(choices, {}, distance);
  if (distance(nearest) <= std::max<std::size_t>(2, nearest.size() / 3)) {
    return fmt::format("did you mean {}?", quote(nearest));
  }
  const auto shown = std::min<std::ptrdiff_t>(std::ssize(choices), 12);
  return fmt::format("use one of {}{}", fmt::join(choices.begin(), choices.begin() + shown, ", "),
                     shown < std::ssize(choices) ? ", ..." : "");
}

}  // namespace

std::string Source::resolve(const std::string& written) const {
  std::string full = (std::filesystem::path(folder) / written).lexically_normal();
  if (full.size() > 1 && full.ends_with('/')) full.pop_back();
  return full;
}

std::string Field::where() const { return fmt::format("{} (line {})", label_, line_); }

void Field::record(const std::string& message) const {
  if (!failed()) {
    source_->mistake = Error{fmt::format("{}:{}: {}: {}", source_->path, line_, label_, message)};
  }
}

bool Field::expect(bool (toml::node::*is_right)() const noexcept, std::string_view wanted) const {
  if (node_ == nullptr) {
    refuse("missing: add it, as {}", wanted);
  } else if (!(node_->*is_right)()) {
    refuse("must be {}", wanted);
  }
  return !failed();
}

Field Field::child(const toml::node* node, std::string key, std::string label) const {
  Field field = *this;
  field.node_ = node;
  field.key_ = std::move(key);
  field.label_ = std::move(label);
  if (node != nullptr) field.line_ = node->source().begin.line;
  return field;
}

Field Field::operator[](std::string_view key) const {
  const toml::table* table = node_ == nullptr ? nullptr : node_->as_table();
  return child(table == nullptr ? nullptr : table->get(key), std::string(key),
               fmt::format("{}{}{}", label_, label_.empty() ? "" : ".",
                           is_name(key) ? std::string(key) : quote(key)));
}

void Field::allow_only(const std::vector<std::string>& keys) const {
  if (node_ == nullptr) return;
  for (const Field& entry : entries()) {
    if (std::ranges::find(keys, entry.key_) == keys.end()) {
      return entry.refuse("unknown key: {}", suggest(entry.key_, keys));
    }
  }
}

std::vector<Field> Field::entries() const {
  std::vector<Field> fields;
  if (!expect(&toml::node::is_table, "a table: a [section] or { key = value }")) return fields;
  for (const auto& entry : *node_->as_table()) fields.push_back((*this)[entry.first.str()]);
  std::ranges::sort(fields, {}, [](const Field& field) {
    return std::pair(field.line_, field.node_->source().begin.column);
  });
  return fields;
}

std::vector<Field> Field::elements() const {
  std::vector<Field> fields;
  if (!expect(&toml::node::is_array, "a list in square brackets")) return fields;
  for (const toml::node& element : *node_->as_array()) {
    fields.push_back(child(&element, "", fmt::format("{}[{}]", label_, fields.size())));
  }
  return fields;
}

bool Field::boolean() const {
  return expect(&toml::node::is_boolean, "true or false, without quotes") && node_->value_or(false);
}

double Field::number() const {
  if (!expect(&toml::node::is_number, "a number, without quotes")) return 0;
  if (node_->is_integer()) return static_cast<double>(node_->as_integer()->get());
  return node_->as_floating_point()->get();
}

std::string Field::text() const {
  return expect(&toml::node::is_string, "text in quotes") ? node_->as_string()->get() : "";
}

std::string Field::checked_name(const std::string& name) const {
  if (!is_name(name)) {
    refuse(
        "{} cannot be a name: use 1 to {} of A-Z, a-z, 0-9, '-', '_' and single dots, and start "
        "with a letter or a digit",
        quote(name), kLongestName);
  }
  return failed() ? "" : name;
}

std::string Field::one_of(const std::vector<std::string>& choices, std::string_view what) const {
  const std::string choice = text();
  if (!failed() && std::ranges::find(choices, choice) == choices.end()) {
    refuse("{} is not {}: {}", quote(choice), what, suggest(choice, choices));
  }
  return failed() ? "" : choice;
}

std::string Field::path() const {
  const std::string written = text();
  if (written.empty() || std::ranges::any_of(written, absl::ascii_iscntrl)) {
    refuse("{} cannot be a path: write one with no control characters", quote(written));
  } else if (written.front() == ' ' || written.back() == ' ') {
    refuse("remove the spaces around {}", quote(written));
  } else if (written.front() == '~' || written.front() == '$') {
    refuse("{} is not expanded: write the full path", quote(written));
  }
  return failed() ? "" : source_->resolve(written);
}

Address Field::address() const {
  const Result<Address> address = parse_address(text());
  if (!address) record(address.error().message);
  return address.value_or(Address{});
}

template <typename T>
T Field::quantity(Result<T> (*parse)(std::string_view), std::string_view least,
                  std::string_view most) const {
  std::string written;
  if (node_ != nullptr && node_->is_integer()) {
    written = std::to_string(node_->as_integer()->get());
  } else if (expect(&toml::node::is_string,
                    fmt::format("a number and its unit in quotes, such as \"{}\"", least))) {
    written = text();
  }
  const Result<T> value = parse(written);
  if (!value) {
    record(value.error().message);
  } else if (*value < *parse(least) || *value > *parse(most)) {
    refuse("{} is out of range: use {} to {}", quote(written), least, most);
  }
  return failed() ? T{} : *value;
}

std::uint64_t Field::size(std::string_view least, std::string_view most) const {
  constexpr std::uint64_t kSector = 512;
  const std::uint64_t bytes = quantity(parse_size, least, most);
  // Nobody means so few bytes, and no other unit can be guessed.
  if (bytes != 0 && bytes < kMiB && (node_->is_integer() || absl::ascii_isdigit(text().back()))) {
    refuse("{0} would be bytes: add the unit, as in \"{0} GiB\" or \"{0} B\"", bytes);
  }
  if (bytes % kSector != 0) {
    refuse("{} bytes is not a multiple of {}: use KiB, MiB or GiB, or write {}", bytes, kSector,
           (bytes / kSector + 1) * kSector);
  }
  return bytes;
}

std::uint64_t Field::rate(std::string_view least, std::string_view most) const {
  return quantity(parse_rate, least, most);
}

Nanos Field::duration(std::string_view least, std::string_view most) const {
  return quantity(parse_duration, least, most);
}

}  // namespace tidemark::config
