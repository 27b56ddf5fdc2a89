#include "lab/files.h"

#include <deque>
#include <fstream>

namespace tidemark::lab {

std::string read_file(const Path& path) { return workload::read_file(path).value_or(""); }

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
  return workload::write_file(path, text);
}

}  // namespace tidemark::lab
