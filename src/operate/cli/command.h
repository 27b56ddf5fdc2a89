// How a command joins the program. Each has a file of its own, and is listed in main.cc.
#pragma once

#include <CLI/App.hpp>
#include <functional>
#include <memory>

#include "cli/session.h"

namespace tidemark::cli {

// Adds a subcommand that has no report, as it is for systemd to run.
CLI::App& add_service(CLI::App& app, const std::string& name, const std::string& description,
                      std::function<Status()> run);
// Adds a subcommand with --json; see output.h.
CLI::App& add_command(CLI::App& app, const std::string& name, const std::string& description,
                      std::function<Status()> run);

void add_config_option(CLI::App& command, std::string& path);

// A subcommand with --config, --site and --identity.
CLI::App& add_site_command(CLI::App& app, const std::string& name, const std::string& description,
                           std::function<Status(const Invocation&)> run);

// The NBD URI of one of a node's exports.
std::string uri_of(const config::Node& node, const std::string& volume);
// The same over TLS, if the node offers that.
std::string uri_of(const config::Config& config, const config::Node& node,
                   const std::string& volume);

void add_certs_command(CLI::App& app);
void add_doctor_command(CLI::App& app);
void add_drill_commands(CLI::App& app);
void add_group_commands(CLI::App& app);
void add_init_command(CLI::App& app);
void add_exports_command(CLI::App& app);
void add_limit_command(CLI::App& app);
void add_log_command(CLI::App& app);
void add_map_commands(CLI::App& app);
void add_move_command(CLI::App& app);
void add_node_command(CLI::App& app);
void add_promote_command(CLI::App& app);
void add_rejoin_command(CLI::App& app);
void add_restore_backup_command(CLI::App& app);
void add_restore_command(CLI::App& app);
void add_rollback_command(CLI::App& app);
void add_salvage_command(CLI::App& app);
void add_snapshot_commands(CLI::App& app);
void add_status_command(CLI::App& app);
void add_switchover_command(CLI::App& app);
void add_verify_command(CLI::App& app);

}  // namespace tidemark::cli
