// Keeps a stopped node's memory allocated until its successor comes for it.
//
// Sealed memory has no name, and lasts only while some process has its descriptor. So a node queues its
// descriptors in a socket, the *parcel*, and gives that to a process that does nothing but hold it. Reading a
// parcel empties it, so what it holds can be taken only once. With it goes a listening socket that is named
// after the node's port. Whichever node next binds that port connects there, and the first connection ends
// the deposit, unless that node says that it will not start. So no deposit outlives another run of its node.
//
// The sockets are in Linux's abstract namespace, and each side deals only with its own user. One whose
// name another user has taken gets a random one, and is found in the kernel's list. A custodian goes
// on running through upgrades, so later releases must go on speaking to this one.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "io/descriptor.h"
#include "rangewell/status.h"
#include "rangewell/types.h"

namespace rangewell::launch {

struct CustodianOptions {
  std::string name;
  double keep_for = 600;  // Seconds.
  // Lets one custodian serve several nodes; there is no figure. It is off so that a node which comes back at
  // another address frees what it left, and does not need its memory twice. Turn it on if nodes share a
  // custodian, as under `up`. See journal/restarts.md.
  bool many_nodes = false;
};

// Returns once `stop` does, which it asks several times a second.
Status RunCustodian(const CustodianOptions& options, const std::function<bool()>& stop);

// The rest are for a node, whose address is `listen`.

Status FindCustodian(const std::string& name);

// The node must still have its port, and must serve nothing any more.
Status DepositWithCustodian(const std::string& name, const std::string& listen,
                            std::span<const io::Descriptor> descriptors);

// The node has just bound its port. Empty if nothing was deposited for it. It waits for as long as the
// deposit's custodian lives, or until `stop` says so. That gives kTimeout, and the node must then exit
// without serving, since the deposit stays.
Result<std::vector<io::Descriptor>> ClaimDeposit(const std::string& listen,
                                                 const std::function<bool()>& stop);

// Puts back what has just been claimed. A deposit does not say whose it was, so if there is no custodian of
// that `name`, any other of this user's takes it. Gives the name of the one that did.
Result<std::string> ReturnDeposit(const std::string& name, const std::string& listen,
                                  std::span<const io::Descriptor> descriptors);

Status TellCustodianOfEmptyStart(const std::string& name);

}  // namespace rangewell::launch
