#include "cli/command.h"

#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

#include "cli/errand.h"
#include "cli/output.h"
#include "setup/service.h"

namespace tidemark::cli {

CLI::App& add_service(CLI::App& app, const std::string& name, const std::string& description,
                      std::function<Status()> run) {
  return *app.add_subcommand(name, description)->callback([run = std::move(run)] {
    throw CLI::RuntimeError(finish(run()));
  });
}

CLI::App& add_command(CLI::App& app, const std::string& name, const std::string& description,
                      std::function<Status()> run) {
  auto json = std::make_shared<bool>();
  CLI::App& command = add_service(app, name, description, [json, run = std::move(run)]() -> Status {
    if (*json) begin_json();
    return run();
  });
  command.add_flag("--json", *json, "Answer in JSON. Prose goes to standard error");
  return command;
}

void add_config_option(CLI::App& command, std::string& path) {
  path = setup::kServiceConfig;
  command.add_option("--config", path, "The group's TOML file")
      ->envname("TIDEMARK_CONFIG")
      ->capture_default_str();
}

CLI::App& add_site_command(CLI::App& app, const std::string& name, const std::string& description,
                           std::function<Status(const Invocation&)> run) {
  auto invocation = std::make_shared<Invocation>();
  const std::string typed = app.get_parent() == nullptr ? name : app.get_name() + " " + name;
  CLI::App& command = add_command(app, name, description, [=, run = std::move(run)] {
    return run_errand(typed, *invocation, run);
  });
  add_config_option(command, invocation->config_path);
  command.add_option("--site", invocation->site, "The site to act on")->required();
  command.add_option("--identity", invocation->identity, "The certificate to use, from tls_dir")
      ->capture_default_str();
  return command;
}

}  // namespace tidemark::cli
