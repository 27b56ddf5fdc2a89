#include "lab/files.h"

#include <cerrno>
#include <cstring>
#include <deque>
#include <fstream>
#include <sstream>

namespace tidemark::lab {

std::unexpected<Error> system_failure(std::string_view what) {
  const int code = errno;
  return std::unexpected(Error{fmt::format("{}: {}", what, std::strerror(code)), code});
}

std::string read_file(const Path& path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return std::move(text).str();
}

std::string last_lines(const Path& path, int count) {
  std::ifstream file(path);
  std::deque<std::string> lines;
  for (std::string line; std::getline(file, line);) {
    lines.push_back(line);
    if (std::ssize(lines) > count) lines.pop_front();
  }
  std::string text;
  for (const auto& line : lines) text += "\n  " + line;
  return text;
}

Status write_file(const Path& path, std::string_view text) {
  std::filesystem::create_directories(path.parent_path());
  const Path draft = fmt::format("{}.{}", path.string(), ::gettid());
  if (!(std::ofstream(draft) << text << std::flush)) {
    return system_failure("cannot write " + path.string());
  }
  std::filesystem::rename(draft, path);
  return {};
}

}  // namespace tidemark::lab
