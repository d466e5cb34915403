# Installing the new library crashed programs that were built with the last one

**Who found it.** A tester of the clients, a model.

**How it showed.** A C++ program that printed `Describe()->nodes` gave garbage from the second node on, and then died of SIGSEGV.

**The cause.** The holding of doubted replicas added a field at the end of `NodeStatus`, and the library kept its name.

**The fix.** The field lies in what was padding. A program that was compiled between the two changes must be compiled again.

**The test.** `PublicTypes.KeepTheirSizes` has the sizes that the headers of `217af9ec` give. It fails with the header from before the fix.
