package ledger

import (
	"math"
	"slices"
)

// TenantColumn says whose row it is. A row's tenant never changes.
const TenantColumn = "tenant"

const (
	evenTenants = 1000
	// MaxTenants is the limit on [Spec.SkewedTenants].
	MaxTenants = 10_000
	// largestShare is the part of the rows that the first of several skewed tenants has.
	largestShare = 0.25
)

// skewedBounds returns the share of the rows that each tenant and those before it have. Sizes follow
// Zipf's law, with the exponent that gives the first tenant largestShare. Up to four tenants are equal.
func skewedBounds(tenants int) []float64 {
	bounds := make([]float64, tenants)
	for low, high := 0.0, 2.0; high-low > 1e-6; {
		exponent, sum := (low+high)/2, 0.0
		for i := range bounds {
			sum += math.Pow(float64(i+1), -exponent)
			bounds[i] = sum
		}
		for i := range bounds {
			bounds[i] = math.Round(bounds[i]/sum*1e9) / 1e9 // so that workers agree, whatever their processors' last bits
		}
		if bounds[0] > largestShare {
			high = exponent
		} else {
			low = exponent
		}
	}
	return bounds
}

// Tenant returns the number of a row's tenant, from 0. Tenants are spread all through the table, unless they are a part of its key.
func (l *Ledger) Tenant(id int64) int {
	r := l.random(id, 0)
	n, of := r.next(), uint64(evenTenants)
	if l.tenantBounds != nil {
		of = 1 << 24
	}
	n %= of
	if l.Key == CompositeKey { // it must rise with the id
		n = min(uint64(id)*of/uint64(l.End()), of-1)
	}
	if l.tenantBounds == nil {
		return int(n)
	}
	tenant, _ := slices.BinarySearch(l.tenantBounds, float64(n)/float64(of))
	return tenant
}

// TenantName returns what [TenantColumn] holds for a tenant.
func TenantName(tenant int) string { return string(appendTenant(nil, tenant)) }

func appendTenant(dst []byte, tenant int) []byte {
	return appendDigits(append(dst, "tenant-"...), uint64(tenant), 4)
}
