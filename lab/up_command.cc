// up, wait and down.
#include "lab/commands.h"

namespace tidemark::lab {
namespace {

struct Request {
  Path dir;
  Options options;
  bool no_start = false;
  Nanos timeout = 120s;
};

Status up(const Request& request) {
  const auto lab = request.no_start ? Lab::create(request.dir, request.options)
                                    : Lab::up(request.dir, request.options, request.timeout);
  TRY(lab);
  fmt::print("The lab is {}. Its config is {}\n", request.no_start ? "ready to start" : "up",
             lab->layout().config_file().string());
  if (!request.options.has_status_pages) return {};
  for (const Site site : kSites) {
    fmt::print("The {}'s status page is http://{}:{}/\n", name_of(site),
               lab->layout().nodes_of(site).front().address, kHttpPort);
  }
  return {};
}

}  // namespace

void add_up_commands(CLI::App& app) {
  const auto request = std::make_shared<Request>();

  CLI::App* command =
      add_command(app, "up", "Start both sites, and wait until the west is promotable",
                  [request] { return up(*request); });
  add_dir_option(*command, request->dir);
  add_lab_options(*command, request->options);
  command->add_flag("--no-start", request->no_start, "Start no member; `start all` does it later");
  add_duration_option(*command, "--timeout", request->timeout, "How long to wait");

  command = add_lab_command(app, "wait", "Wait as `up` does", [request](const Lab& lab) {
    return lab.wait_until_ready(request->timeout);
  });
  add_duration_option(*command, "--timeout", request->timeout, "How long to wait");

  command = add_command(app, "down", "End the lab's processes and remove its network",
                        [request] { return Lab::down(request->dir); });
  add_dir_option(*command, request->dir);
}

}  // namespace tidemark::lab
