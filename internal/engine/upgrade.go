package engine

import "cellmend/api"

// Converter is a BackupKeeper that also makes major upgrades.
type Converter interface {
	// Convert prepares the data of a major upgrade, from a log that ends where the request says. Like RestoreStep, it changes nothing.
	// The source is nil on the member that converts the catalog, which gives it to the others by Catalog.
	Convert(request *api.ConvertRequest, source CatalogSource) (*api.Preparation, error)
	Catalog(request *api.CatalogRequest) (*api.CatalogPiece, error)
}

// CatalogSource asks another member for a piece of the catalog that it has converted. It yields.
type CatalogSource func(offset uint64) (*api.CatalogPiece, error)
