#include "cli/command.h"
#include "cli/output.h"
#include "pki/issue.h"
#include "setup/bundles.h"

namespace tidemark::cli {
namespace {

struct RenewOptions {
  std::string dir;
  int days = static_cast<int>(pki::kCertificateLife.count());
};

Status renew(const RenewOptions& options) {
  TRY(setup::renew_bundles(options.dir, std::chrono::days(options.days)));
  report() = {{"dir", options.dir}, {"days", options.days}};
  fmt::print(
      "Renewed every certificate for {1} days. Copy the tls folder of {0}/operator and of each "
      "{0}/hosts/HOST out again.\n"
      "Nothing needs a restart: new connections use the new files.\n",
      options.dir, options.days);
  return {};
}

}  // namespace

void add_certs_command(CLI::App& app) {
  auto options = std::make_shared<RenewOptions>();
  CLI::App& certs = *app.add_subcommand("certs", "Look after the group's certificates");
  certs.require_subcommand(1);
  CLI::App& command =
      add_command(certs, "renew", "Certify every host anew, and bring its bundle up to date",
                  [options] { return renew(*options); });
  command.add_option("--dir", options->dir, "The folder that `tidemark init` made")->required();
  command.add_option("--days", options->days, "How long the certificates last")
      ->check(CLI::Range(1, 7300))
      ->capture_default_str();
}

}  // namespace tidemark::cli
