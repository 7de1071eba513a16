package bucket

import "testing"

func TestOnlyTheAddressesOfAHostsRoleStayOffTheProxy(t *testing.T) {
	t.Parallel()
	for address, want := range map[string]bool{
		"169.254.169.254:80": true, "169.254.170.23:80": true, "[fd00:ec2::254]:80": true, "[fd00:ec2::23]:80": true,
		"[fd00:ec3::1]:443": false, "192.0.2.1:443": false, "s3.example:443": false,
	} {
		if givesHostsRole(address) != want {
			t.Errorf("%s stays off the proxy: %v", address, !want)
		}
	}
}
