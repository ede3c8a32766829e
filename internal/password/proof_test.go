package password

import "testing"

func TestAProofOpensOnlyItsOwnMachineAndConnection(t *testing.T) {
	here, err := Parse(For("secret", "here"))
	if err != nil {
		t.Fatal(err)
	}
	there, binding := Known("secret", "there"), []byte("this connection")
	prove := func(password string, to *Checker) string {
		proof, err := (&Prover{Password: password}).Prove(to.Challenge(), binding)
		if err != nil {
			t.Fatal(err)
		}
		return proof
	}
	if !here.AdmitsProof(prove("secret", here), binding) || !there.AdmitsProof(prove("secret", there), binding) {
		t.Error("a good proof is refused")
	}
	for what, admitted := range map[string]bool{
		"another password":                  here.AdmitsProof(prove("guess", here), binding),
		"another machine's salt":            there.AdmitsProof(prove("secret", here), binding),
		"a proof that a host has passed on": there.AdmitsProof(prove("secret", there), []byte("the host's own connection")),
		"a proof as the password":           there.Admits([]byte(prove("secret", there))),
		"nothing":                           here.AdmitsProof("", binding),
		"a long proof":                      here.AdmitsProof(prove("secret", here)[:40]+prove("secret", here), binding),
	} {
		if admitted {
			t.Errorf("%s is admitted", what)
		}
	}
}

func TestAServerCanAskForNeitherAWeakProofNorEndlessWork(t *testing.T) {
	for _, challenge := range []string{"", "1:c2FsdA==", "999999999:c2FsdA==", "4096:", "4096:?"} {
		if proof, err := (&Prover{Password: "secret"}).Prove(challenge, nil); err == nil {
			t.Errorf("%q is answered with %s", challenge, proof)
		}
	}
}
