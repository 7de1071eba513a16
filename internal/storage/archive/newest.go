package archive

import "context"

// Newest returns the longest sealed prefix, or the zero Sealed if there is none.
func (a *Archive) Newest(ctx context.Context) (Sealed, error) {
	root := a.origin.String() + "/seals"
	folders, err := a.objects.List(ctx, root)
	if err != nil || len(folders) == 0 {
		return Sealed{}, err
	}
	names, err := a.objects.List(ctx, root+"/"+folders[len(folders)-1])
	if err != nil || len(names) == 0 {
		return Sealed{}, err
	}
	return a.unseal(ctx, a.history, names[len(names)-1])
}
