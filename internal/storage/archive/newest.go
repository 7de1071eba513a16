package archive

import (
	"context"
	"errors"
	"slices"
)

// Newest returns the longest sealed prefix, or the zero Sealed if there is none.
func (a *Archive) Newest(ctx context.Context) (Sealed, error) {
	root := a.origin.String() + "/seals"
	folders, err := a.objects.List(ctx, root)
	if err != nil {
		return Sealed{}, err
	}
	for _, folder := range slices.Backward(folders) {
		names, err := a.objects.List(ctx, root+"/"+folder)
		if err != nil {
			return Sealed{}, err
		}
		for _, name := range slices.Backward(names) {
			if sealed, err := a.unseal(ctx, a.history, name); !errors.Is(err, errAbandoned) {
				return sealed, err
			}
		}
	}
	return Sealed{}, nil
}
