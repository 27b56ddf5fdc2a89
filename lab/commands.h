// The commands of `tidemark-lab`, one file each, and what they share.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "lab/lab.h"

namespace tidemark::lab {

void add_up_commands(CLI::App& app);
void add_link_commands(CLI::App& app);
void add_member_commands(CLI::App& app);
void add_slow_commands(CLI::App& app);
void add_demo_command(CLI::App& app);
void add_chaos_command(CLI::App& app);

// An error from `action` is printed, and the program exits with 1.
CLI::App* add_command(CLI::App& app, const std::string& name, const std::string& summary,
                      std::function<Status()> action);
// The same, for a command that works on the running lab that --dir names.
CLI::App* add_lab_command(CLI::App& app, const std::string& name, const std::string& summary,
                          std::function<Status(const Lab&)> action);
// The same, for one that works on the members that it names.
CLI::App* add_member_command(CLI::App& app, const std::string& name, const std::string& summary,
                             const std::function<Status(const Lab&, const Members&)>& action);

// Each variable must outlive the parsing, and keeps its value if the option is not given.
void add_dir_option(CLI::App& command, Path& dir);
void add_duration_option(CLI::App& command, const std::string& name, Nanos& time,
                         const std::string& summary);
void add_link_options(CLI::App& command, LinkShape& shape);
void add_lab_options(CLI::App& command, Options& options);

}  // namespace tidemark::lab
